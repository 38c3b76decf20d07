"""Hang: of three members, one that crashes while another is silent waits for that other, if it stays down for over
20 seconds, although it had excluded the silent one.

Promise: P54, docs/guarantees.md: the catalog goes on with a minority of its members down.
Cause: the exclusion was a lease, which had run out (journal/member-exclusion.md).
"""
import signal
import time

import _raft
from harness import Cluster, Session, cluster, expect_equal, main


def answer_after_absence(c: Cluster, url: str, ending: signal.Signals) -> object:
    _raft.send(c, ending, 'catalog-0')
    time.sleep(23)
    _raft.start(c, 'catalog-0')
    return _raft.within(35, lambda: Session(url).outcome('SELECT count(*) FROM t'))


def reproduce() -> None:
    with cluster(catalogs=3, workers=2) as c:
        url = c.url()
        c.session().run('CREATE TABLE t AS SELECT 1 AS n')
        _raft.pause(c, 'catalog-2')
        time.sleep(15)
        assert answer_after_absence(c, url, signal.SIGTERM) == [(1,)], 'after an orderly stop, a member may stay away'
        time.sleep(2)
        expect_equal('the cluster answers after a crash', answer_after_absence(c, url, signal.SIGKILL), [(1,)])
        _raft.resume(c, 'catalog-2')


main(reproduce)
