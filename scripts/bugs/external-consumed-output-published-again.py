# Open: rank 2.
"""Wrong answer: a COPY to a folder runs again and delivers its rows twice if its coordinator dies just after the folder is complete, and a consumer takes the files away together with `_SUCCESS`.

Promise: a job's output appears once, and other readers need only wait for `_SUCCESS`.
Shown: a consumer waits for `_SUCCESS` and then takes everything in the folder. The coordinator is killed before it has told the catalog.
Cause: the next owner finds neither files nor markers, which is how the folder looks before the first step, so it runs the job again.
Fix: a mark outside what a consumer takes, or a second entry in the catalog before `_SUCCESS` is written, after which the job is only ever finished.
"""
import threading

from _files import S3, Background
from _store import kill
from harness import cluster, expect_equal, main

COPY = "COPY (SELECT 1 AS k) TO 's3://b/out' (FORMAT csv)"


def reproduce():
    with cluster(coordinators=2) as c:
        first, second, store = c.session(0), c.session(1), S3()
        store.create_location(first)
        delivered, taken, killed = [], threading.Event(), threading.Event()

        def consume(*_):
            with store.lock:
                is_ready = 'out/_SUCCESS' in store.objects and 'out/_INCOMPLETE' not in store.objects
                if is_ready:
                    files = {key: store.objects.pop(key) for key in list(store.objects) if key.startswith('out/')}
                    delivered.extend(data for key, data in files.items() if key.endswith('.csv') and data)
            if is_ready:
                taken.set()
                killed.wait()
        store.after = consume
        for session in first, second:
            session.run("SET job_key = 'export'")
        Background(first, COPY)
        try:
            assert taken.wait(60) and len(delivered) == 1, delivered
            kill(c, 'coordinator-0')
        finally:
            killed.set()
        expect_equal('the job is confirmed', second.outcome(COPY), None)
        expect_equal('times that its row was delivered', len(delivered), 1)


main(reproduce)
