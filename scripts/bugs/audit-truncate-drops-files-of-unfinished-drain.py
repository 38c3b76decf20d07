"""Lost data: TRUNCATE system.audit removes sound records whose workers went down in the middle of their drain.

Promise: docs/audit.md: it gives up the lost files "and no others". docs/catalog.md: a drain outlasts any restart.
Cause: LostAuditFiles.isGone takes every holder that is down and marked as leaving for gone, also if its drain never ended.
Possible fix: ask for the record that the worker is emptied, as an erasure does.
"""
import contextlib
import subprocess

import _raft
from harness import Cluster, Session, cluster, expect_equal, main

OLD, NEW = ['worker-0', 'worker-1', 'worker-2'], ['worker-3', 'worker-4']
LONG_QUERY = f"SELECT length('{'x' * 4000}') FROM " + ', '.join(f't{number}' for number in range(5))


def archived(s: Session) -> int:
    s.run(*(f'CREATE TABLE t{number} (i int)' for number in range(5)), *[LONG_QUERY] * 220)
    last = _raft.wait_for(lambda: s.rows('SELECT archived_id FROM system.audit_status')[0][0], 60, 0.5)
    assert last, 'nothing was archived'
    return last


def truncate_without_old_workers(c: Cluster, s: Session) -> None:
    assert _raft.wait_for(lambda: s.rows('SELECT name FROM system.tables WHERE min_copies = 0'), 40, 0.5), 'a copy is left'
    print('TRUNCATE gives', s.outcome('TRUNCATE system.audit'))
    c.stowage('up')


def reproduce() -> None:
    with cluster(catalog_memory='1g') as c:
        s = c.session()
        count = f'SELECT count(*) FROM system.audit WHERE id <= {archived(s)}'
        before = s.rows(count)
        _raft.kill(c, *OLD)
        truncate_without_old_workers(c, s)
        expect_equal('control: the records of workers that were only down are kept', s.outcome(count), before)

        c.stowage('up', '--workers', 5)
        # The new workers are slow to take the copies, and then the old ones lose power.
        _raft.pause(c, *NEW)
        try:
            for name in OLD:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    c.stowage('drain', name, timeout=3)
            _raft.kill(c, *OLD)
        finally:
            _raft.resume(c, *NEW)
        truncate_without_old_workers(c, s)
        expect_equal('so are those of workers whose drain had not ended', s.outcome(count), before)


main(reproduce)
