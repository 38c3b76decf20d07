# Open: rank 3, by a race.
"""Broken promise: a write that reads a long listing of a system table, and also a table that changes many times a second, fails with 40001 after 64 tries.

Promise: guarantee 1 of docs/guarantees.md, by which a job reads one snapshot of its inputs, whatever is appended meanwhile. PostgreSQL runs such a statement.
Cause: the listing is read while the job is planned, and only Begin can pin the table's files. For both to be of one moment, the table must not change in between.
Until it is fixed: store the listing in a temporary table first, and read that.
"""
import threading

from harness import cluster, expect_equal, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE busy (x int)', 'CREATE TABLE audit (n bigint)')
        for batch in range(10):
            s.run(';'.join(f'CREATE TABLE t{batch}_{i} (x int)' for i in range(200)))
        stop = threading.Event()

        def append(session):
            while not stop.is_set():
                session.outcome('INSERT INTO busy VALUES (1)')

        writers = [threading.Thread(target=append, args=(c.session(),), daemon=True) for _ in range(4)]
        for writer in writers:
            writer.start()
        while s.rows('SELECT count(*) FROM busy')[0][0] < 50:
            stop.wait(0.1)
        outcome = s.outcome('INSERT INTO audit SELECT (SELECT count(*) FROM busy) FROM system.tables')
        stop.set()
        for writer in writers:
            writer.join()
        expect_equal('the write succeeds', outcome, None)


main(reproduce)
