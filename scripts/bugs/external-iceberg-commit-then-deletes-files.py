# Open: rank 1.
"""Lost data: after a brief loss of the connection to a JDBC catalog, an INSERT deletes the data files of its own committed snapshot, which breaks the table.

Promise: docs/iceberg.md: INSERT commits "one snapshot, or nothing", and "if the catalog stops answering during the commit, the client gets 40003".
journal/iceberg-catalogs.md says that no file is deleted while a commit is in doubt, and docs/guarantees.md that lost messages never cost a confirmed write.
Shown: the catalog is in PostgreSQL. The answer to the UPDATE that commits is lost, one new connection succeeds, and the next is refused. The INSERT ends with 40003,
and its snapshot is the table's current one. But its data files are deleted, so every full scan of the table now fails with 58P01, in any engine, and
the rows that were confirmed earlier are out of reach until somebody repairs the metadata.
Cause (confirmed): iceberg/.../IcebergWrite.java, tryCommit. The library repeats the UPDATE by itself, takes "no row changed" for a lost race, and retries; validateWith then
finds the job's own snapshot and throws. recorded() swallows its own failure to read the table, so outcomeOf calls this Refused, and
coordinator/.../external/IcebergSink.java, publish, deletes the files.
Fix: once commitTransaction has been called, an outcome is definite only if the table's history could be read afterwards. Otherwise it is Unknown.
"""
import contextlib
import socket
import threading
import time

from harness import cluster, expect, expect_equal, main, postgres


class FlakyLink:
    """Forwards a port to PostgreSQL. Once armed, it loses the answer to one UPDATE, and refuses the second connection after that."""

    def __init__(self, path):
        self.path, self.armed, self.connections_since = path, False, None
        self.listener = socket.create_server(('127.0.0.1', 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            client = self.listener.accept()[0]
            if self.connections_since is not None:
                self.connections_since += 1
            if self.connections_since == 2:
                client.close()
                continue
            server, lost = socket.socket(socket.AF_UNIX), threading.Event()
            server.connect(self.path)
            for source, target in (client, server), (server, client):
                threading.Thread(target=self.forward, args=(source, target, source is client, lost), daemon=True).start()

    def forward(self, source, target, from_client, lost):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if from_client and self.armed and b'UPDATE iceberg_tables' in data:
                    self.armed, self.connections_since = False, 0
                    lost.set()
                elif lost.is_set():
                    time.sleep(0.5)
                    break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def reproduce():
    with postgres() as dsn, cluster() as c:
        s, link = c.session(), FlakyLink(dsn.split()[0].removeprefix('host=') + '/.s.PGSQL.5432')
        s.run(f"CREATE LOCATION lake '{c.scratch}/lake' WITH (catalog 'jdbc', catalog_user 'postgres', "
              f"catalog_uri 'jdbc:postgresql://127.0.0.1:{link.listener.getsockname()[1]}/postgres?sslmode=disable')",
              'CREATE TABLE lake.n.t AS SELECT 1 AS k', 'INSERT INTO lake.n.t VALUES (2)')
        expect_equal('control: the confirmed rows', s.outcome('SELECT k FROM lake.n.t ORDER BY k'), [(1,), (2,)])
        link.armed = True
        answer = s.outcome('INSERT INTO lake.n.t VALUES (3)')
        assert not link.armed, 'no commit was seen'
        link.connections_since = None
        rows, without, with_it = s.outcome('SELECT k FROM lake.n.t ORDER BY k'), [(1,), (2,)], [(1,), (2,), (3,)]
        allowed = [with_it] if answer is None else [without, with_it] if answer.startswith('40003') else [without]
        expect('the table can be read, and agrees with what the client was told', rows in allowed, f'the INSERT gave {answer}; the query gives {rows}')


main(reproduce)
