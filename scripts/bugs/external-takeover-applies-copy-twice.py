# Open: rank 1.
"""Wrong answer: a COPY that rewrites the folder or the file that it reads is applied twice if its coordinator dies after publishing.

Promise: docs/sql.md, job_key: the job "never runs twice". docs/external-files.md: "If the coordinator dies, another finishes the job."
docs/guarantees.md, promise 1: the output is what one machine would compute, "whatever failed".
Shown: COPY (SELECT * FROM read_parquet(history) UNION ALL today's row) TO history (OVERWRITE) is the only way to add to a folder.
The coordinator is killed when the store has done the last step of publishing. The other coordinator runs the query again, on the job's
own output. The client gets success under its key, and today's row is there twice. One file as the target behaves the same.
Cause (confirmed): coordinator/.../statement/CopyToLocationPlanner.java and external/CopyToSink.java. A new attempt sees that _SUCCESS names its
own job, and takes that only as leave to replace the files. IcebergWritePlanner.plan, in contrast, first looks whether the job has committed.
Fix: end the job as done if its own output is complete in the store. A single file needs a mark of its job for that. Or refuse a COPY
that reads its own target.
"""
import os
import signal

from _files import S3, Background, Gate
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(coordinators=3, coordinator_memory='640m') as c:
        store, survivor, coordinators = S3(), c.session(2), c.nodes('coordinator')
        sessions = [c.session(0), c.session(1)]
        store.create_location(survivor)
        cases = [('history', ('DELETE', 'history/_INCOMPLETE')), ('history.parquet', ('COMPLETE', 'history.parquet'))]
        copy = "COPY (SELECT day FROM read_parquet('s3://b/{0}') UNION ALL SELECT 2) TO 's3://b/{0}' (OVERWRITE)".format
        read = "SELECT day FROM read_parquet('s3://b/{}') ORDER BY day".format
        for target, _ in cases:
            survivor.run(f"COPY (SELECT 1 AS day) TO 's3://b/{target}'")
            expect_equal(f'control: {target} has the first day', survivor.outcome(read(target)), [(1,)])

        gates = {last_step: Gate() for _, last_step in cases}
        store.after = lambda *request: gates[request].hold() if request in gates else None
        for (target, last_step), session in zip(cases, sessions):
            session.run(f"SET job_key = '{target}'")
            job = Background(session, copy(target))
            while job.is_alive() and not gates[last_step].reached.wait(0.1):
                pass
        for coordinator, gate in zip(coordinators, gates.values()):
            os.kill(coordinator['pid'], signal.SIGKILL)
            gate.first.acquire(blocking=False)
            gate.opened.set()

        for target, _ in cases:
            survivor.run(f"SET job_key = '{target}'")
            answer = survivor.outcome(copy(target))
            rows = survivor.outcome(read(target))
            refused = answer is not None and not answer.startswith('40003')
            allowed = [[(1,)]] if refused else [[(1,), (2,)]]
            expect(f'{target} has each day once', rows in allowed, f'the COPY gave {answer}, and the rows are {rows}')


main(reproduce)
