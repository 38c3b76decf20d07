# Open: rank 3, by a race.
"""Hang: while a table of very many files is purged, the catalog answers nobody else, with half a million files on a busy machine for over a second.

Promise: docs/history.md, none of these statements copies a byte. The same page states the limit.
Cause: a purge is one command, which visits every file under the catalog's lock. The other statements here move only a reference.
With these 50,000 files, only a slow or busy machine shows it.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Session, cluster, expect, main

PARTITIONS, DAYS, NOTICEABLE_SECONDS = 1000, 50, 0.1


def seconds(session: Session, sql: str) -> float:
    start = time.monotonic()
    session.run(sql)
    return time.monotonic() - start


def reproduce() -> None:
    with cluster(workers=2, layout_budget=0, catalog_memory='1g') as c, ThreadPoolExecutor() as pool:
        owner, other = c.session(), c.session()
        bounds = ', '.join(map(str, range(1, PARTITIONS)))
        owner.run('CREATE TABLE small (k INT)', f'CREATE TABLE t (k INT, day INT) PARTITIONED BY RANGE (k) BOUNDS ({bounds}) SUBPARTITIONED BY (day)',
                  f'INSERT INTO t SELECT k, d FROM generate_series(1, {DAYS}) a (d), generate_series(0, {PARTITIONS - 1}) b (k)')
        for sql in ('DROP TABLE t', 'UNDROP TABLE t', 'TRUNCATE t', "ALTER TABLE t SET RETENTION '7 days'", 'DROP TABLE t PURGE'):
            change, longest = pool.submit(seconds, owner, sql), 0.0
            while not change.done():
                longest = max(longest, seconds(other, "COMMENT ON TABLE small IS 'x'"))
            expect(f'others do not wait for {sql}', longest < max(NOTICEABLE_SECONDS, change.result() / 2), f'{longest:.2f} s of {change.result():.2f} s')


main(reproduce)
