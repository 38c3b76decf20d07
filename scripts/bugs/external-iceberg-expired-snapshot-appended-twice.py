# Open: rank 2.
"""Wrong answer: an Iceberg INSERT is appended twice if its coordinator dies after the commit, and its snapshot is expired before the takeover.

Promise: docs/iceberg.md: "a job that is tried again, taken over or sent again under its key appends its rows once". Its list of limits says
"Keep snapshots for at least a day", but nothing checks that, and a takeover has no time limit: a cluster may be down for longer.
Shown: the catalog is in PostgreSQL. The coordinator is killed when the INSERT has been committed there. Another engine commits to the table and expires all
older snapshots. The coordinator is started again, and takes the job over. The client gets success under its key, and the row is there twice.
Without the expiry it is there once.
Cause (confirmed): iceberg/.../IcebergWrite.java, snapshotOf, takes "no snapshot names the job" for "the job has not committed", although the
history that it searches no longer reaches back to the time when the job began.
Fix: when a job has begun before, and the oldest kept snapshot is younger than the job, end it with 40003. Or look for the job's files in the current snapshot.
"""
import contextlib
import socket
import threading

from _files import Background, iceberg
from _store import kill
from harness import cluster, expect, main, postgres


class Link:
    """Forwards a port to PostgreSQL. Once armed, it keeps back the answer to one UPDATE, which commits to a table."""

    def __init__(self, path):
        self.path, self.armed, self.committed = path, False, threading.Event()
        self.listener = socket.create_server(('127.0.0.1', 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            client, server, held = self.listener.accept()[0], socket.socket(socket.AF_UNIX), threading.Event()
            server.connect(self.path)
            for source, target in (client, server), (server, client):
                threading.Thread(target=self.forward, args=(source, target, source is client, held), daemon=True).start()

    def forward(self, source, target, from_client, held):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if from_client and self.armed and b'UPDATE iceberg_tables' in data:
                    self.armed = False
                    held.set()
                elif held.is_set() and not from_client:
                    self.committed.set()
                    continue
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def reproduce():
    with postgres() as dsn, cluster() as c:
        link, lake = Link(dsn.split()[0].removeprefix('host=') + '/.s.PGSQL.5432'), f'{c.scratch}/lake'
        uri = f'jdbc:postgresql://127.0.0.1:{link.listener.getsockname()[1]}/postgres?sslmode=disable&user=postgres'
        c.session().run(f"CREATE LOCATION lake '{lake}' WITH (catalog 'jdbc', catalog_uri '{uri}')")
        for table, expires in ('kept', False), ('expired', True):
            s, statements = c.session(), [f"SET job_key = '{table}'", f'INSERT INTO lake.n.{table} VALUES (2)']
            s.run(f'CREATE TABLE lake.n.{table} AS SELECT 1 AS k', statements[0])
            link.committed.clear()
            link.armed = True
            Background(s, statements[1])
            assert link.committed.wait(30), 'no commit was seen'
            kill(c, 'coordinator-0')
            iceberg(lake, f'''
                catalog.initialize("lake", Map.of("uri", "{uri}", "warehouse", "file://" + arguments[0]));
                table("n.{table}").newAppend().commit();
                if ({str(expires).lower()}) table("n.{table}").expireSnapshots().expireOlderThan(System.currentTimeMillis()).retainLast(1).commit();''')
            c.stowage('up')
            s = c.session()
            s.run(statements[0])
            answer, rows = s.outcome(statements[1]), s.outcome(f'SELECT k FROM lake.n.{table} ORDER BY k')
            expect('the row is there once, after an expiry' if expires else 'control: the row is there once',
                   rows == [(1,), (2,)] and (answer is None or answer.startswith('40003')), f'the repeat gave {answer or "success"}, and the rows are {rows}')


main(reproduce)
