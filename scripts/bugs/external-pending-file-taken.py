# Open: rank 3.
"""Lost data: a COPY to a new single file is confirmed without it if its coordinator dies, and somebody deletes the pending file but spares its witness before the takeover.

Promise: docs/guarantees.md: a confirmed write is not lost.
Shown: the store drops the older of the job's two uploads while the coordinator is dead. No file was at the URL before.
Cause: the store is then exactly as if the file had appeared and a consumer had taken it away, which must not lead to a second delivery.
Fix: none is possible that also delivers once. A witness that is older than the file would exclude clearings by age.
"""
from _files import S3, Background, Gate
from _store import kill
from harness import cluster, expect, main

COPY = "COPY (SELECT 1 AS k) TO 's3://b/orders.csv'"


def reproduce():
    with cluster(coordinators=2) as c:
        first, second, store, completion = c.session(0), c.session(1), S3(), Gate()
        store.create_location(first)
        store.before = lambda operation, key: completion.hold() if operation == 'COMPLETE' else None
        first.run("SET job_key = 'k'")
        job = Background(first, COPY)
        assert completion.reached.wait(90), job.outcome
        del store.uploads[next(iter(store.uploads))]
        kill(c, 'coordinator-0')
        second.run("SET job_key = 'k'")
        answer = second.outcome(COPY)
        expect('a confirmed file is there', answer is not None or 'orders.csv' in store.objects, 'it is missing')


main(reproduce)
