# Open: rank 3, by a race.
"""Hang: while a transaction of thousands of tables commits, the catalog answers nobody else, for about half a millisecond for each table.

Promise: journal/catalog-costs.md, no command holds up the others.
Cause: one command checks, publishes and records every table. A very fast machine may not show it.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Session, cluster, expect, main

TABLES, NOTICEABLE_SECONDS = 600, 0.1


def seconds(session: Session, sql: str) -> float:
    start = time.monotonic()
    session.run(sql)
    return time.monotonic() - start


def reproduce() -> None:
    with cluster(workers=2, layout_budget=0) as c, ThreadPoolExecutor() as pool:
        owner, other = c.session(), c.session()
        owner.run('CREATE TABLE small (k INT)', 'BEGIN', *(f'CREATE TABLE t{n} (k INT)' for n in range(TABLES)))
        commit, longest = pool.submit(seconds, owner, 'COMMIT'), 0.0
        while not commit.done():
            longest = max(longest, seconds(other, "COMMENT ON TABLE small IS 'x'"))
        expect('others do not wait for the COMMIT', longest < max(NOTICEABLE_SECONDS, commit.result() / 2), f'{longest:.2f} s of {commit.result():.2f} s')


main(reproduce)
