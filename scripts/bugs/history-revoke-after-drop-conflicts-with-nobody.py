# Open: rank 3.
"""Broken promise: a transaction that drops a table, and then revokes a grant on ALL TABLES of its schema, fails with 40001 although nobody else is connected.

Promise: P70, a transaction fails with 40001 only for the conflicts that are listed.
Cause: not traced.
"""
from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run("CREATE USER bob PASSWORD 'secret'")
        steps = ['REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM bob', 'DROP TABLE t']
        for what, ordered in (('control: REVOKE and then DROP', steps), ('DROP and then REVOKE', steps[::-1])):
            s.run('CREATE TABLE t AS SELECT 1 AS n', 'GRANT SELECT ON t TO bob')
            expect_equal(f'{what} commit', s.outcome('; '.join(['BEGIN', *ordered, 'COMMIT'])), None)


main(reproduce)
