"""Crash: an INSERT of 15 rows of a megabyte with ON CONFLICT DO NOTHING and five keys fills the heap of every worker in turn, and never ends.

Promise: P43, "One statement does not take a node down".
Cause: its ten windows run in one task. Each that has ended still refers to its last batch, and so to all rows of a sort whose reservation is gone.
"""
from harness import cluster, expect_equal, main

KEYS = range(1, 6)


def reproduce() -> None:
    with cluster(workers=2, worker_cores=2, worker_memory='300m') as c:
        s = c.session()
        s.run("SET statement_timeout = '120s'")
        for what, length in ('control: short rows are inserted', 10), ('so are long ones', 1_000_000):
            s.run(f'CREATE TABLE t{length} (u text, {", ".join(f"c{n} int UNIQUE" for n in KEYS)})')
            error = s.outcome(f"INSERT INTO t{length} SELECT repeat('x', {length}) || i, {', '.join(f'(i + {n}) / 2' for n in KEYS)} "
                              'FROM generate_series(1, 15) g(i) ON CONFLICT DO NOTHING')
            expect_equal(what, error or s.rows(f'SELECT count(*) FROM t{length}'), [(8,)])


main(reproduce)
