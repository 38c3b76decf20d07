"""Refusal: the limit on the time of planning failed `stowage import` of many files, and a job that was taken over.

Promise: docs/sql.md: `import` reads folders of any depth. docs/guarantees.md: when a coordinator dies, another finishes its writes.
Shown: a store needs 200 ms for the first request for each of 1,000 files, so that no machine can open them in 3 s.
Cause: the limit held for every attempt, and `import` cannot follow its advice to declare the columns.
"""
import struct
import time

from _files import INT32, S3, Background, Gate, parquet, wait_until
from _store import kill
from harness import cluster, expect, expect_equal, main

FILES = 1000


def reproduce():
    with cluster(coordinators=2) as c:
        first, second, store = c.session(0), c.session(1), S3()
        store.create_location(first)

        def fill(folder):
            for number in range(FILES):
                store.objects[f'{folder}/{number}.parquet'] = parquet(1, [('id', INT32, struct.pack('<i', number), {})])
            # No sample has this file, so only planning that opens all files finds its column.
            store.objects[f'{folder}/998.parquet'] = parquet(1, [('id', INT32, bytes(4), {}), ('rare', INT32, bytes(4), {})])

        def slow_down():
            seen = set()
            store.before = lambda operation, key: None if key in seen else seen.add(key) or time.sleep(0.2)

        for folder in 'plain', 'imported', 'taken':
            fill(folder)
        slow_down()
        refusal = first.outcome("SELECT count(rare) FROM read_parquet('s3://b/plain')")
        expect('control: a query has no time to open all files', str(refusal).startswith('42703'), refusal)
        expect_equal('a query is answered', first.outcome("SELECT count(*) FROM read_parquet('s3://b/plain')"), [(FILES,)])
        done = c.stowage('import', 'imported', 's3://b/imported', check=False)
        expect('the import succeeds', first.outcome('SELECT count(*), count(rare) FROM imported') == [(FILES, 1)], done)

        # The first coordinator has seen these files, so it plans them at once.
        store.before, running = lambda operation, key: None, Gate()
        for start in range(1, 10):
            first.run(f"EXPLAIN SELECT * FROM read_parquet('s3://b/taken/{start}*')")
        store.before = lambda operation, key: running.hold() if operation == 'CREATE' else None
        copy = "COPY (SELECT count(rare) FROM read_parquet('s3://b/taken/[1-9]*')) TO 's3://b/count.csv'"
        first.run("SET job_key = 'k'")
        Background(first, copy)
        assert running.reached.wait(120), 'the job did not run'
        slow_down()
        kill(c, 'coordinator-0')
        running.opened.set()
        state = "SELECT state FROM system.jobs WHERE sql_text LIKE 'COPY%'"
        expect_equal('the other coordinator finishes the job', wait_until(lambda: [row for row in second.rows(state) if row[0] not in ('queued', 'running')], 120), [('done',)])


main(reproduce)
