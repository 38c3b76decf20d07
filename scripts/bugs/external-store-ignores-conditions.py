"""Broken promise: in an S3 store that ignores If-Match on a deletion, a dead coordinator's late request can delete the _SUCCESS of confirmed output.

Promise: docs/guarantees.md: an attempt that was taken over publishes nothing else. docs/external-files.md: other readers wait for _SUCCESS.
Shown: the deletion of the old _SUCCESS is delayed, its coordinator is killed, and another finishes the job. The deletion then arrives. No row is lost.
Cause: a marker has a fixed name, so only the store can refuse a late deletion of it. Amazon's S3 documents that it does, and s3proxy does.
Fix: such a store is found out by a trial, and a COPY to a folder there is refused.
"""
from _files import S3, Background, Gate, wait_until
from _store import kill
from harness import cluster, expect, main

COPY = "COPY (SELECT '%s' AS version) TO 's3://b/report' (OVERWRITE)"


def reproduce():
    with cluster(coordinators=2) as c:
        first, second, store, late = c.session(0), c.session(1), S3(), Gate()
        perform = store.perform
        store.perform = lambda operation, key, query, headers, body: perform(operation, key, query, {} if operation == 'DELETE' else headers, body)
        store.create_location(first)
        if str(first.outcome(COPY % 'old')).startswith('0A000'):
            expect('the store is refused, and nothing is left in it', not store.objects and not store.uploads, store.objects)
            return expect('a single file can still be written', first.outcome("COPY (SELECT 1) TO 's3://b/one.csv'") is None)
        store.before = lambda *request: late.hold() if request == ('DELETE', 'report/_SUCCESS') else None
        first.run("SET job_key = 'k'")
        Background(first, COPY % 'new')
        assert late.reached.wait(60)
        kill(c, 'coordinator-0')
        second.run("SET job_key = 'k'", COPY % 'new')
        arrived = []
        store.after = lambda *request: arrived.append(request)
        late.opened.set()
        wait_until(lambda: ('DELETE', 'report/_SUCCESS') in arrived, 30)
        expect('the confirmed output has _SUCCESS', '_SUCCESS' in store.names('report'), store.names('report'))


main(reproduce)
