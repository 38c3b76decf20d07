"""Hang: of five members, one that crashes while two are stopped, and stays down for over 20 seconds, waits until one of the
two is started.

Promise: P54, docs/guarantees.md: the catalog goes on with a minority of its members down.
Cause: of five, even the exclusion of stopped members is a lease, since they can rejoin without the member that excludes them
(journal/bugs/raft-three-of-five-wait-after-missed-return.md).
"""
import signal
import time

import _raft
from harness import Session, cluster, expect_equal, main


def answer_after_absence(ending: signal.Signals, seconds: int) -> object:
    with cluster(catalogs=5, workers=2) as c:
        url = c.url()
        c.session().run('CREATE TABLE t AS SELECT 1 AS n')
        _raft.kill(c, 'catalog-3', 'catalog-4')
        Session(url).run('INSERT INTO t VALUES (2)')
        time.sleep(2)
        _raft.send(c, ending, 'catalog-0')
        time.sleep(seconds)
        _raft.within(5, lambda: _raft.start(c, 'catalog-0'))
        return _raft.within(30, lambda: Session(url).outcome('SELECT count(*) FROM t'))


def reproduce() -> None:
    expect_equal('three of five answer after a crash', answer_after_absence(signal.SIGKILL, 23), [(2,)])


main(reproduce)
