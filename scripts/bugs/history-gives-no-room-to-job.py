"""Broken promise: a job fails with 53100 although its output would fit in the room that dropped tables take.

Promise: docs/history.md, history gives way to a job that has found the disks full, but only if its output then fits.
Cause: JobRetryLoop took a full disk for absent workers, and never asked for an eviction. Nothing knew the output's size.
"""
import harness

WORKERS, DISK_MB, ROWS_PER_MB = 2, 96, 160_000


def create(table: str, megabytes: int) -> str:
    return f'CREATE TABLE {table} AS SELECT random() AS r FROM generate_series(1, {megabytes * ROWS_PER_MB})'


def reproduce() -> None:
    with harness.cluster_on_small_disks('worker', DISK_MB, workers=WORKERS, layout_budget=0) as cluster:
        session = cluster.session()
        session.run(create('a', 30), create('b', 30), 'DROP TABLE a', 'DROP TABLE b')
        evicted = 'SELECT evicted_versions FROM system.history_totals'

        for megabytes in (150, 10_000_000):
            harness.expect_equal(f'a job of {megabytes} MB fails for lack of room', str(session.outcome(create('c', megabytes)))[:2], '53')
            harness.expect_equal('it has evicted nothing', session.rows(evicted), [(0,)])
        # With b it stays below four fifths of a disk, beyond which b would go in any case.
        harness.expect_equal('a job that needs the room of one dropped table gets it', session.outcome(create('c', 40)), None)
        harness.expect_equal('it has evicted one version', session.rows(evicted), [(1,)])
        harness.expect_equal('the other can be undropped', session.outcome('UNDROP TABLE b; SELECT count(r) FROM b'), [(30 * ROWS_PER_MB,)])


harness.main(reproduce)
