"""Lost data: confirmed output in a file system is not fully synced, so a power cut can take it away or leave it unreadable.

Promise: docs/guarantees.md: a process may "lose its power", and that never costs "a confirmed write".
Shown, from the system calls (it needs strace; no power was cut): (1) COPY and an Iceberg CREATE TABLE make new folders, and never sync the folders that hold them, although the Iceberg catalog's
own commit is durable. (2) The deletion of _INCOMPLETE is the last call on its folder. If it is lost, the job is done and Stowage refuses the folder for good. (3) `stowage export` renames its
file over the previous export with no fsync at all, and then says "Exported".
Cause (confirmed): storage/.../objectstore/FileSystemObjectStore.java: create and putIfAbsent call Files.createDirectories, and delete calls Files.deleteIfExists, without sync.
storage/.../external/ParquetExportWriter.java, finish, does not force the file or its folder.
Fix: sync the parent of each new folder, the folder after the last deletion, and the exported file before its rename.
"""
import os
import re
import subprocess
import time

from _files import create_lake, is_traced, wait_until, with_real_paths
from harness import cluster, expect, main

STRACE = ['strace', '-f', '-y', '-qq', '-z', '-e', 'signal=none', '-e', 'trace=/^(f(data)?sync|mkdir|rename|unlink|openat$)']


def calls_in(log, folder):
    """The successful calls on paths under a folder, as (call, first path)."""
    found = (re.match(rf'\d+ +f?(?:data)?(sync|mkdir|rename|unlink)\w*\(.*?[<"]({re.escape(folder)}[^>"]*)', line) for line in with_real_paths(open(log)))
    return [match.groups() for match in found if match]


def reproduce():
    with cluster() as c:
        s, scratch = c.session(), os.path.realpath(c.scratch)
        lake, log = f'{scratch}/lake', f'{scratch}/calls'
        create_lake(s, lake)
        s.run('CREATE TABLE t AS SELECT 1 AS k')
        pids = [node['pid'] for node in c.nodes() if node['role'] != 'catalog']
        tracer = subprocess.Popen([*STRACE, '-o', log, *(word for pid in pids for word in ('-p', str(pid)))])
        try:
            assert wait_until(lambda: all(map(is_traced, pids)), 20), 'strace cannot attach'
            s.run(f"COPY t TO '{lake}/reports/monday'", 'CREATE TABLE lake.n.t AS SELECT * FROM t')
            time.sleep(1)
        finally:
            tracer.terminate()
            tracer.wait()
        calls = calls_in(log, lake)
        expect('control: the data files are synced', any(call == 'sync' and '.parquet' in path for call, path in calls), calls)

        def unsynced(kind, name=''):
            return [path.removeprefix(lake) for at, (call, path) in enumerate(calls)
                    if call == kind and path.endswith(name) and ('sync', os.path.dirname(path)) not in calls[at:]]
        expect('each new folder is synced in its parent', not unsynced('mkdir'), unsynced('mkdir'))
        removals = unsynced('unlink', '/_INCOMPLETE') + unsynced('rename', '/_INCOMPLETE')
        expect('the deletion of _INCOMPLETE is synced', not removals, removals)
        expect('control: both were seen', ('mkdir', f'{lake}/reports') in calls and any(path.endswith('/_INCOMPLETE') for _, path in calls), calls)

        subprocess.run([*STRACE, '-o', log, './stowage', 'export', 't', '--to', f'{scratch}/out', '--dir', c.dir], check=True, capture_output=True)
        calls = calls_in(log, f'{scratch}/out')
        expect('export syncs its file', any(call == 'sync' and '.parquet' in path for call, path in calls), [call for call, _ in calls])


main(reproduce)
