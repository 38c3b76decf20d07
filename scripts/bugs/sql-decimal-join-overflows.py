# Open: rank 3.
"""Broken promise: an equality join or IN between exact numbers of very different scales fails with 22003, although the same comparison works anywhere else.

Promise: docs/guarantees.md, promise 1: "A job's output is what one machine would compute", "whichever plan ran". PostgreSQL answers all of these.
Shown: ids are BIGINT or DECIMAL(38,0) in one table, and DECIMAL(38,20) in another. A join on `x <= y AND x >= y` gives the matching row. A join on `x = y`, IN and NOT IN
fail with "a value does not fit DECIMAL(38,20)" because of one large value, which equals nothing.
Cause (read from the code, and it fits the error): sql/.../rewrite/join/ExtractJoinKeys.java, rescaled, casts both keys to the larger scale with at most 38 digits,
and that cast may overflow.
Fix: treat a key that does not fit the common type as one that matches nothing.
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE TABLE b (y decimal(38,20))', 'INSERT INTO b VALUES (1), (1.5)')
        for type in 'bigint', 'decimal(38,0)':
            s.run(f'CREATE OR REPLACE TABLE a (x {type})', 'INSERT INTO a VALUES (1), (9000000000000000000)')
            for query, wanted in [('JOIN b ON x <= y AND x >= y', 1), ('JOIN b ON x = y', 1), ('WHERE x IN (SELECT y FROM b)', 1),
                                  ('WHERE x NOT IN (SELECT y FROM b)', 9000000000000000000)]:
                expect_equal(f'{"control: " * ("<=" in query)}{type}, {query}', s.outcome(f'SELECT x FROM a {query}'), [(wanted,)])


main(reproduce)
