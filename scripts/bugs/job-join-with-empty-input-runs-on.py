# Open: rank 3.
"""Hang: a join one of whose inputs has no rows still computes the other one, for minutes or more on a table of seven rows.

Promise: journal/sql-fuzzing.md counts a query that runs for 120 s as a failure, and journal/README.md lists four such queries as open. This is a query
of their kind, written by hand.
Shown: one input of the join is empty, so the count is 0, which PostgreSQL says within milliseconds. Stowage works on the other input, a product of five
copies of 343 rows. It had not ended after 130 s and 167 s of the workers' processor time. Here it is stopped after 20 s.
Cause: coordinator/.../adaptive/AdaptivePlanRunner.java starts all stages whose inputs are ready together, and neither skips nor cancels one whose rows can
only meet an empty input. The effect is confirmed, and the cause is the journal's.
Fix: when a stage ends without rows, cancel the stages that feed only an inner join with it, and replace that join by no rows.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1), (2), (3), (4), (5), (6), (7)', "SET statement_timeout = '20s'")

        def query(other):
            return (f'WITH w AS (SELECT a.k * 49 + b.k * 7 + c.k AS k FROM t a, t b, t c) '
                    f'SELECT count(*) FROM (SELECT n FROM generate_series(1, 1) n WHERE n > 1) e JOIN (SELECT DISTINCT {other}) x USING (n)')

        s.control(query('a.k * b.k AS n FROM w a, w b'), 0)
        s.gives(query('a.k * b.k + c.k * d.k + f.k AS n FROM w a, w b, w c, w d, w f'), 0)


main(reproduce)
