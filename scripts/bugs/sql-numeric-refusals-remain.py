# Open: rank 2.
"""Broken promise: a share below 1e-16 that is neither rounded, summed nor compared with a constant, a NUMERIC without a scale that needs over 16 places, a high power from 1e22 on, a variance that is rounded to more than 38 digits, and a product of stored values whose digits are more than 38, if only in rows that the query leaves out, or that reaches 1e22 if both are NUMERICs without a scale or for a user who reads them only through a view, fail with 22003, where the release before rounded them.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: a DECIMAL has 38 digits and one scale for a whole column, and is not rounded to a scale that nobody wrote.
Until it is fixed: round the value, or declare the column's scale. See journal/bugs/sql-numeric-refusals-remain.md.
"""
from _sql import session
from harness import Session, expect, main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (id int, amount numeric(20,2))', 'INSERT INTO t VALUES (1, 0.01), (2, 1000000000000000)',
              'CREATE TABLE totals AS SELECT sum(amount) AS total FROM t', 'UPDATE totals SET total = total / 7', 'CREATE TABLE plain (n numeric)',
              'CREATE TABLE mixed (id int, n numeric)', 'INSERT INTO mixed VALUES (1, 0.1234567890123456), (2, 1e14)',
              'CREATE TABLE large (n numeric)', 'INSERT INTO large VALUES (123456789012.125)')
        for sql in ('SELECT amount / sum(amount) OVER () FROM t',
                    'SELECT total * total FROM totals',
                    'UPDATE totals SET total = total * 1.19',
                    'SELECT (id + 0.5) ^ 60 FROM t',
                    'SELECT round(variance(amount), 10) FROM t',
                    'SELECT n * 10000000000 FROM mixed WHERE id = 1',
                    'SELECT n * n FROM large',
                    'INSERT INTO plain SELECT id::float8 / 700 FROM t'):
            got = s.outcome(sql)
            expect(sql, not isinstance(got, str), got)

        s.run('CREATE TABLE sums AS SELECT sum(amount) AS total FROM t', 'CREATE VIEW shown AS TABLE sums',
              "CREATE USER reader PASSWORD 'x'", 'GRANT SELECT ON shown TO reader')
        got = Session(f'{s.connection.dsn} user=reader password=x').outcome('SELECT total * total FROM shown')
        expect("a view's reader multiplies large sums", not isinstance(got, str), got)


main(reproduce)
