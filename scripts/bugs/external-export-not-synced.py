"""Lost data: a COPY to a file:// folder is confirmed before its last steps are on disk, so a power cut can make it unreadable or lose it.

Promise: P12 and P79 of docs/guarantees.md. The same page: any process may "lose its power", which costs "never a right answer or a confirmed write".
Shown: strace follows every node during a COPY to a new folder. The folder is not synced after _INCOMPLETE has been deleted, so a power cut
in the next seconds brings the marker back, and read_parquet then refuses the confirmed output for good (55000). The new folders are
not synced into their parents either, so a file system that orders nothing may lose all of it. The missing calls were seen; no power was cut.
As a control, the deletion vectors of a DELETE, and their folders, are synced by two workers before the reply. Needs strace.
Cause (confirmed): storage/.../objectstore/FileSystemObjectStore.java: delete does not sync the folder, and is the last step of
CopyToSink.publishFolder; create and putIfAbsent use Files.createDirectories without syncing the parents.
Fix: sync the folder after the marker's deletion, and create folders as LocalDataFileStore.createDurably does.
"""
import contextlib
import os
import re
import subprocess
import time

from _files import with_real_paths
from harness import cluster, expect, main


@contextlib.contextmanager
def tracing(c, name):
    """Yields a list, which is then filled with the (call, path) that succeeded while the block ran, in order."""
    output, calls = f'{c.scratch}/{name}.trace', []
    pids = [f'-p{node["pid"]}' for node in c.nodes() if node['role'] != 'catalog']
    tracer = subprocess.Popen(['strace', '-fzy', '-ttt', '-o', output, '-e', 'signal=none', '-e', 'trace=fsync,fdatasync,mkdir,mkdirat,unlink,unlinkat,rename,renameat,renameat2,openat', *pids],
                              stderr=subprocess.PIPE, text=True)
    try:
        for _ in pids:
            assert 'attached' in tracer.stderr.readline()
        yield calls
        replied = time.time()
    finally:
        tracer.terminate()
        tracer.communicate()
    with open(output) as trace:
        found = [re.search(r'([\d.]+) (?:f|fdata)?(sync|mkdir|unlink|rename)\w*\((?:\d+<|[^"]*")([^">]+)', line) for line in with_real_paths(trace)]
    calls += [call[1:] for call in sorted((float(match[1]), match[2], match[3]) for match in found if match) if call[0] < replied]


def reproduce():
    with cluster() as c:
        os.mkdir(lake := os.path.realpath(f'{c.scratch}/lake'))
        s = c.session()
        s.run(f"CREATE LOCATION lake 'file://{lake}'", 'CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)')
        with tracing(c, 'delete') as calls:
            s.run('DELETE FROM t WHERE i = 7')
        synced = [path for call, path in calls if call == 'sync']
        folders = {os.path.dirname(path) for n, path in enumerate(synced) if os.path.dirname(path) in synced[n:]}
        expect('control: two workers sync a deletion vector, and then its folder', len(folders) >= 2, calls)

        with tracing(c, 'copy') as calls:
            s.run(f"COPY t TO 'file://{lake}/2027/report'")
        expect('control: the folder is synced while it is published', ('sync', f'{lake}/2027/report') in calls, calls)
        expect('control: a new folder and the end of the marker are seen', ('mkdir', f'{lake}/2027') in calls and any(path.endswith('/_INCOMPLETE') for _, path in calls), calls)
        for n, (call, path) in enumerate(calls):
            if path.startswith(lake) and (call == 'mkdir' or (call in ('unlink', 'rename') and not os.path.basename(path).startswith('.'))):
                expect(f'{call} of {path[len(lake) + 1:]} is on disk before the reply', ('sync', os.path.dirname(path)) in calls[n:], 'its folder is never synced afterwards')


main(reproduce)
