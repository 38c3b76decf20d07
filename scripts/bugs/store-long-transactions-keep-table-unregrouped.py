# Open: rank 3, by a race.
"""Broken promise: a table that always has a writing transaction of over 10 seconds is never regrouped, so it stays on few workers.

Promise: docs/placement.md: when a table outgrows its group, the group widens. That page states the exception.
Cause: a new layout would fail the transactions that have changed the table, and BackgroundRewriter keeps new ones
away for only 10 seconds.
"""
import os

from _store import wait_for
from harness import cluster, expect, main

# So small slices make the table outgrow its group without gigabytes.
os.environ['STOWAGE_JAVA_OPTIONS'] = '-Dstowage.placement.sliceBytes=500000 -Dstowage.placement.narrowest=1'
APPEND = "BEGIN; INSERT INTO t VALUES (0, '')"


def reproduce() -> None:
    with cluster(layout_budget=0, workers=2, worker_cores=2) as c:
        s, older, newer = c.session(), c.session(), c.session()

        def is_regrouped() -> bool:
            return bool(s.rows("SELECT 1 FROM system.jobs WHERE user_name = 'system' AND sql_text LIKE '%REGROUP%' AND state = 'done'"))
        s.run("CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT 0::bigint AS k, ''::text AS note")
        older.run(APPEND)
        s.run('INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, 500000) AS g (k)')
        for _ in range(2):
            wait_for(is_regrouped, 25, 1)
            newer.run(APPEND)
            older.run('COMMIT')
            older, newer = newer, older
        beside_transactions = is_regrouped()
        older.run('COMMIT')
        assert wait_for(is_regrouped, 120, 1), 'the table needs no REGROUP'
        expect('the table is regrouped beside transactions of 25 s', beside_transactions, 'only after the last had ended')


main(reproduce)
