"""Crash: where the temporary folder is mounted noexec, as on hardened servers, every node starts and reports itself up, and jobs then fail as soon as they need zstd.

Promise: docs/operations.md: the release "needs only JDK 25 and bash to run".
Shown: the java.io.tmpdir of nodes and commands is a tmpfs with noexec. A table of text is written, read and exported to Parquet.
Cause: zstd-jni unpacks its library into java.io.tmpdir at its first use, and no node tries that when it starts.
"""
import os
import pathlib
import subprocess
import tempfile

from _files import create_lake
from harness import cluster, expect_equal, main


def reproduce() -> None:
    with tempfile.TemporaryDirectory(prefix='stowage-tmp-') as folder:
        subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=100m,noexec', 'tmpfs', folder], check=True)
        try:
            os.environ['JDK_JAVA_OPTIONS'] = f'-Djava.io.tmpdir={folder}'
            with cluster() as c:
                s, lake = c.session(), f'{c.scratch}/lake'
                s.run("SET statement_timeout = '60s'")
                create_lake(s, lake)
                expect_equal('a table is written', s.outcome(
                    "CREATE TABLE notes AS SELECT i AS id, 'left at gate ' || i * 7919 % 100003 || ' of depot ' || i % 977 AS note FROM generate_series(1::bigint, 500000) g (i)"), None)
                expect_equal('it is read', s.outcome('SELECT count(note), min(length(note)) > 0 FROM notes'), [(500000, True)])
                expect_equal('rows are exported', s.outcome(f"COPY (SELECT 1 AS id) TO '{lake}/out'"), None)
                expect_equal('a catalog in SQLite takes a table', s.outcome('CREATE TABLE lake.n.t AS SELECT 1 AS id'), None)
                expect_equal('a command writes Parquet', c.stowage('export', 'notes', '--to', f'{c.scratch}/own', check=False).returncode, 0)
                for node in c.nodes('worker'):
                    loaded = pathlib.Path(f"/proc/{node['pid']}/maps").read_text()
                    expect_equal('a worker has not fallen back on LZ4 in Java', 'liblz4-java' in loaded, True)
        finally:
            subprocess.run(['umount', '--lazy', folder], check=True)


main(reproduce)
