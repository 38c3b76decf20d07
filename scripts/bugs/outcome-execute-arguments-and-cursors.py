# Open: rank 2.
"""Wrong answer: EXECUTE converts its arguments by way of text, and cursors show rows of transactions that were rolled back.

Promise: docs/sql.md, "a query means what it means in PostgreSQL". Each wanted value below is what PostgreSQL 15 gives.
Shown:
1. With `PREPARE p (text)`, EXECUTE p(true) gives 't' and not 'true'. With numeric(5,2), 1.2345 is rounded to 1.23, so that
   `WHERE price >= $1` finds a row that it should not. With float8, 0.1::real gives 0.1 and not 0.10000000149011612.
2. A cursor WITH HOLD that was declared in a transaction returns that transaction's rows after its ROLLBACK, although they never
   existed. docs/clients.md mentions it. PostgreSQL closes such a cursor, and also one that was declared after a savepoint that is rolled back to.
Cause (confirmed): gateway/.../query/ConnectionObjects.java, execute, has ClientSession.evaluate turn the arguments into text, and
PreparedSqlStatement.parameter parses that as the declared type with its precision. The same method keeps every held portal when a transaction ends.
Fix: cast an argument's value to the parameter's type, without any precision. Close the cursors that a rollback undoes.
"""
from _session import failed
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE TABLE t (price numeric(5,2))', 'INSERT INTO t VALUES (1.23)', 'PREPARE words (text) AS SELECT $1',
              'PREPARE dear (numeric(5,2)) AS SELECT count(*) FROM t WHERE price >= $1', 'PREPARE wide (float8) AS SELECT $1')
        expect_equal('control: a plain argument', s.outcome('EXECUTE dear(1.2)'), [(1,)])
        for sql, wanted in [('EXECUTE words(true)', 'true'), ('EXECUTE dear(1.2345)', 0), ('EXECUTE wide(0.1::real)', 0.10000000149011612)]:
            got = s.outcome(sql)
            expect(f'{sql} gives {wanted}, or is refused', failed(got) or got == [(wanted,)], f'got {got}')

        s.run('BEGIN', 'INSERT INTO t VALUES (9)', 'DECLARE held CURSOR WITH HOLD FOR SELECT price::int FROM t', 'ROLLBACK')
        rows = s.outcome('FETCH ALL FROM held')
        expect('no cursor returns a row that was rolled back', failed(rows) or (9,) not in rows, f'got {rows}')


main(reproduce)
