# Open: rank 1.
"""Lost data: writes are confirmed from a new segment of the catalog's log whose name has never been synced, on every member at once.

Promise: docs/guarantees.md, any process may "lose its power, alone or with all the others", and no confirmed write is lost. Workers do sync their folder.
Shown: the system calls of a member, from strace; no power was cut. When a segment is full, and at every new term, Ratis renames it, creates
log_inprogress_N, and syncs only that file. The folder `current` is not synced until the next start. POSIX does not make a new name durable without that, and
all members roll at the same entry, so a power cut may leave all of them with an old log, which rejoining cannot recognize. The usual journals of ext4 and XFS
happen to save the name with the file, so this needs another file system or other mount options.
Cause (confirmed): Ratis's SegmentedRaftLogWorker.StartLogSegment and FinalizeLogSegment sync no folder, and RaftReplica calls syncTree only at start.
Fix: sync the folder before the first entry of a new segment counts as flushed, for instance in the state machine's data().flush, which Ratis waits for.
"""
import signal
import subprocess
import time

from _raft import fill_log, pid
from harness import cluster, expect, main


def reproduce():
    with cluster(layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE filler (k int)')
        tracer = subprocess.Popen(['strace', '-f', '-qq', '-y', '-o', f'{c.scratch}/trace', '-e', 'trace=openat,fsync,fdatasync', '-p', str(pid(c, 'catalog-0'))])
        time.sleep(2)
        fill_log(s)
        fill_log(s)
        s.run('INSERT INTO filler VALUES (0)')
        tracer.send_signal(signal.SIGINT)
        tracer.wait()
        with open(f'{c.scratch}/trace') as trace:
            calls = trace.readlines()
        created = max(n for n, call in enumerate(calls) if 'log_inprogress_' in call and 'O_CREAT' in call)
        syncs = [call for call in calls[created:] if 'sync(' in call]
        expect('the new segment is synced', any('log_inprogress_' in call for call in syncs))
        expect('its folder is synced before the writes in it are confirmed', any('/current>' in call for call in syncs), f'none of {len(syncs)} later syncs is of the folder')


main(reproduce)
