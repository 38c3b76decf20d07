# Open: rank 3.
"""Wrong answer: a VOLATILE function in a subquery misses its statement's rows, if the subquery is reached only after the first row, or is correlated only by an argument that the body ignores.

Promise: docs/sql-functions.md: such a write is refused (0A000), and otherwise results are PostgreSQL's. The wanted rows are from PostgreSQL.
Cause: VolatileReads.subquery takes an uncorrelated subquery of one row for a call before all rows. PostgreSQL runs it when its value is
first needed, which under COALESCE, CASE or a MERGE's WHEN may be later. And correlation is judged after the call is replaced by its body.
"""
from harness import cluster, expect, main

NEXT = "RETURNS int LANGUAGE sql AS 'SELECT max(id) + 1 FROM t'"


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t (id int)', 'CREATE TABLE s (id int, v int)', 'INSERT INTO s VALUES (2, 1), (NULL, 2)',
              f'CREATE FUNCTION next_id() {NEXT}', f'CREATE FUNCTION next_for(v int) {NEXT}')
        for what, value in (('control: a plain call', 'coalesce(id, next_id())'),
                            ('a subquery that the second row reaches', 'coalesce(id, (SELECT next_id()))'),
                            ('a subquery with an unused argument', '(SELECT next_for(s.v))')):
            s.run('TRUNCATE t', 'INSERT INTO t VALUES (1)')
            got = s.outcome(f'INSERT INTO t SELECT {value} FROM s') or s.rows('SELECT id FROM t ORDER BY 1')
            expect(f'{what} gives the ids 1, 2 and 3, or is refused', got == [(1,), (2,), (3,)] or got[:5] == '0A000', got)


main(reproduce)
