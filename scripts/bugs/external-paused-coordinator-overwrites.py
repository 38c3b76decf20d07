# Open: rank 1.
"""Lost data: a paused coordinator wakes up and replaces a newer, confirmed COPY with the output of a job that is long done.

Promise: docs/guarantees.md, promise 2: "An attempt that has been replaced, cancelled or taken over never publishes", and pauses never
cost "a confirmed write".
Shown: COPY of 'old' into a folder with OVERWRITE. Its coordinator is paused once the workers have uploaded their files. The other
coordinator takes the job over and finishes it, and the client gets its success under its key. The client then copies 'new' into the
folder, which is confirmed too. The first coordinator resumes, and the folder holds 'old' again, with _SUCCESS. The files of 'new' are deleted.
Cause (confirmed): coordinator/.../external/CopyToSink.java, claimFolder, discards an earlier attempt's pending files only if that attempt
has already written _INCOMPLETE. Otherwise nothing fences it: its files have a random id that nobody else knows, and OVERWRITE lets it
replace whatever it finds. AttemptContext.publishOutside does not ask the catalog either.
Fix: fence in the store, since a pause can follow any check: for example name pending files by the job, and have whoever takes over or ends
the job discard those of all earlier attempts before the job is reported as ended.
"""
import os
import signal
import time

from _files import S3, Background, Gate, wait_until
from harness import cluster, expect_equal, main

COPY = "COPY (SELECT '%s' AS version) TO 's3://b/report' (OVERWRITE)"
READ = "SELECT version FROM read_parquet('s3://b/report')"


def reproduce():
    with cluster(coordinators=2) as c:
        first, second, store, gate = c.session(0), c.session(1), S3(), Gate()
        paused = c.nodes('coordinator')[0]['pid']
        store.create_location(first)

        def before(operation, key):
            uploaded = any(parts for _, parts in list(store.uploads.values()))
            if uploaded and operation not in ('CREATE', 'PART') and not gate.reached.is_set():
                gate.hold()
        store.before = before
        first.run("SET job_key = 'monday'")
        Background(first, COPY % 'old')
        assert gate.reached.wait(30), 'the job did not come to publishing'
        os.kill(paused, signal.SIGSTOP)
        gate.opened.set()

        second.run("SET job_key = 'monday'")
        expect_equal('control: the other coordinator finishes the job', second.outcome(COPY % 'old'), None)
        second.run("SET job_key = 'tuesday'")
        expect_equal('control: a later COPY is confirmed', second.outcome(COPY % 'new'), None)
        expect_equal('control: the folder holds the later one', second.outcome(READ), [('new',)])

        confirmed = store.names('report')
        os.kill(paused, signal.SIGCONT)
        wait_until(lambda: store.names('report') != confirmed, 10)
        time.sleep(3)
        expect_equal('the folder still holds the later one after the pause', second.outcome(READ), [('new',)])
        expect_equal('its files and its _SUCCESS are untouched', store.names('report'), confirmed)


main(reproduce)
