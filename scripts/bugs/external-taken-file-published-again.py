# Open: rank 2.
"""Wrong answer: a COPY to a single file runs again if its coordinator dies as the file appears, and another system takes the file away before the takeover.

Promise: docs/guarantees.md: a job's output is published once.
Shown: the store completes the upload, a consumer removes the file, and the coordinator is killed. The next one publishes the file a second time.
Cause: the URL is as it was before, and the pending file is gone, which is also so after an earlier owner has discarded it.
Fix: record in the catalog that a pending file is about to be discarded, so that one which is gone without that record has appeared.
"""
from _files import S3, Background, Gate
from _store import kill
from harness import cluster, expect_equal, main

COPY = "COPY (SELECT 1 AS k) TO 's3://b/orders.csv'"


def reproduce():
    with cluster(coordinators=2) as c:
        first, second, store, answer, consumed = c.session(0), c.session(1), S3(), Gate(), []
        store.create_location(first)

        def consume(operation, key):
            if operation == 'COMPLETE' and key in store.objects:
                consumed.append(store.objects.pop(key))
                answer.hold()
        store.after = consume
        first.run("SET job_key = 'k'")
        Background(first, COPY)
        assert answer.reached.wait(60)
        kill(c, 'coordinator-0')
        second.run("SET job_key = 'k'", COPY)
        expect_equal('the consumer gets the file once', consumed, [b'1\n'])


main(reproduce)
