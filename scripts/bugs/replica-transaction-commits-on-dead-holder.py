# Open: rank 3, by a race.
"""Broken promise: a transaction's COMMIT counts a copy on a worker that has died in the last 6 seconds, so its rows may be on only one live machine.

Promise: docs/guarantees.md: a table survives the loss of any one machine's disks from the moment its job is done.
Shown: with two workers, a transaction inserts rows. One worker is killed, and COMMIT is sent at once. It is confirmed.
Cause: JobCommandProcessor.addJob goes by the catalog's view of the workers. Unlike OutputCommitter, nothing calls the holders first.
Fix: have the catalog name the holders of the transaction's files, and call them before the COMMIT is sent.
"""
from _store import kill
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)', 'BEGIN', 'INSERT INTO t SELECT k FROM generate_series(1, 100) AS g (k)')
        kill(c, 'worker-1')
        expect('COMMIT is refused while only one machine has the rows', s.outcome('COMMIT') is not None, 'it was confirmed')


main(reproduce)
