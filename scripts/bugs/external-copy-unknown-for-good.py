# Open: rank 2.
"""Broken promise: a short outage of the store while a COPY publishes leaves its key at 40003 for ever, and its folder unreadable.

Promise: docs/guarantees.md, for 40003: "Send it again under the same key, through any coordinator." docs/sql.md says the same.
The section "Writes outside the cluster" admits that this settles nothing, and `stowage run` sends the job until its retries run out.
Shown: the store answers 503 for four seconds, from the moment when a COPY with OVERWRITE completes its first upload. Afterwards the store
is healthy, but each repeat under the key gets 40003. The folder keeps _INCOMPLETE, so the earlier confirmed output cannot be read either.
Cause (confirmed): coordinator/.../lifecycle/JobLifecycle.java, fail, records 40003 as the job's final outcome when CopyToSink.commit throws 58030.
Nothing then looks at the store again. Iceberg's commits, in contrast, are resolved by JobRecovery.resolveInDoubt.
Fix: keep such a job unfinished, and finish or undo its publishing when the store is back, so that the key gets a definite outcome.
"""
import time

from _files import S3
from harness import cluster, expect, expect_equal, main

COPY = "COPY (SELECT '%s' AS version) TO 's3://b/report' (OVERWRITE)"
READ = "SELECT version FROM read_parquet('s3://b/report')"


def reproduce():
    with cluster() as c:
        s, store, outage = c.session(), S3(), []
        store.create_location(s)
        s.run(COPY % 'old')
        expect_equal('control: the first COPY can be read', s.outcome(READ), [('old',)])

        def before(operation, key):
            if operation == 'COMPLETE' and not outage:
                outage.append(time.monotonic() + 4)
            return 503 if outage and time.monotonic() < outage[0] else None
        store.before = before
        deadline, answer = time.monotonic() + 35, '40003'
        while str(answer).startswith('40003') and time.monotonic() < deadline:
            s.run("SET job_key = 'tonight'")
            answer = s.outcome(COPY % 'new')
            time.sleep(4)
        expect('the key gets a definite outcome once the store is back', not str(answer).startswith('40003'), answer)
        expect_equal('the folder can be read, and agrees with that outcome', s.outcome(READ), [('new' if answer is None else 'old',)])


main(reproduce)
