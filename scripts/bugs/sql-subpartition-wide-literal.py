# Open: rank 3.
"""Crash: a filter with a large constant fails with XX000 if the table is subpartitioned by an expression of a narrow DECIMAL column.

Promise: docs/sql.md: a query means what it means in PostgreSQL. docs/changing-tables.md: subpartitions only decide which files are opened.
Shown: on a DECIMAL(12,0) column, `WHERE code IN (7, 100000000000000000000)` gives one row. If the table is `SUBPARTITIONED BY (code % 4)`,
it fails with XX000 "ArithmeticException: BigInteger out of long range", under every planner. So does DELETE, and a join that carries
such a constant over from a wider column.
Cause (read from the code): coordinator/taskplanning/SubpartitionPruning.java, compared, labels the filter's constant with the column's type
(`new Literal(input, column.type())`) although ofListedValues has only checked that the scales agree, and `test` catches only a StowageException.
Fix: skip constants that the column's type cannot hold, since no row equals them.
"""
from harness import cluster, expect_equal, main

ROWS = 'SELECT i::numeric(12,0) AS code FROM generate_series(1, 20) g(i)'
LARGE = '100000000000000000000'


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run(f'CREATE TABLE plain AS {ROWS}', f'CREATE TABLE divided SUBPARTITIONED BY (code % 4) AS {ROWS}',
              'CREATE TABLE wide AS SELECT code::numeric(30,0) AS code FROM plain')
        expect_equal('control: no subpartitions', s.outcome(f'SELECT count(*) FROM plain WHERE code IN (7, {LARGE})'), [(1,)])
        expect_equal('IN', s.outcome(f'SELECT count(*) FROM divided WHERE code IN (7, {LARGE})'), [(1,)])
        expect_equal('a join', s.outcome(f'SELECT count(*) FROM divided d JOIN wide w ON d.code = w.code WHERE w.code = {LARGE}'), [(0,)])
        expect_equal('DELETE', s.outcome(f'DELETE FROM divided WHERE code = {LARGE}'), None)


main(reproduce)
