# Open: rank 3.
"""Broken promise: if an open transaction has updated, deleted from or altered a table, its COMMIT puts back the files that another session's `ALTER TABLE t COMPACT`
has replaced meanwhile. Their deleted rows stay deleted, but are on disk again.

Promise: docs/changing-rows.md, `ALTER TABLE t COMPACT` erases deleted rows.
Cause: COMMIT swaps the whole copy in, and only the transaction's own COMPACTs are repeated after it.
Until it is fixed: compact again once the transactions that were open have ended.
"""
import pathlib
import time

from harness import cluster, expect, main

SECRET = 'zq8secret4kx'


def is_on_disk(c):
    for _ in range(30):
        if not any(SECRET.encode() in read(path) for path in pathlib.Path(c.dir).glob('worker-*/files/**/*')):
            return False
        time.sleep(1)
    return True


def read(path):
    try:
        return path.read_bytes()
    except OSError:
        return b''


def reproduce():
    with cluster(layout_budget=0) as c:
        one, two = c.session(), c.session()
        for ending in ('ROLLBACK', 'COMMIT'):
            two.run(f"CREATE OR REPLACE TABLE people AS SELECT i AS id, CASE WHEN i = 7 THEN '{SECRET}' ELSE 'x' END AS name FROM generate_series(1, 100) i",
                    'DELETE FROM people WHERE id = 7')
            assert any(SECRET.encode() in read(path) for path in pathlib.Path(c.dir).glob('worker-*/files/**/*'))
            one.run('BEGIN', "UPDATE people SET name = 'y' WHERE id = 1")
            two.run('ALTER TABLE people COMPACT')
            outcome = one.outcome(ending)
            kept = is_on_disk(c)
            assert ending == 'COMMIT' or not kept
            expect(f'the erased row is gone from the disks after the other session\'s {ending}', not kept, outcome)


main(reproduce)
