# Open: rank 2, by a race.
"""Hang: if one of three members is paused for over a minute, and another dies just before it wakes, the two that run
answer nobody until the dead one is back, although neither has restarted and they can reach each other.

Promise: P54, docs/guarantees.md: the catalog goes on with a minority of its members down. docs/catalog.md states the
exception, which came with the exclusion of members.
Cause (read from the code): the member that ran throughout has excluded the paused one, and ExclusionProtocol.accepted
ends that only with the consent of the dead one.
"""
import time

import _raft
from harness import Cluster, Session, cluster, expect_equal, main


def answer_after_pause(c: Cluster, url: str, seconds: int) -> object:
    _raft.pause(c, 'catalog-2')
    time.sleep(seconds)
    _raft.kill(c, 'catalog-0')
    _raft.resume(c, 'catalog-2')
    return _raft.within(30, lambda: Session(url).outcome('SELECT count(*) FROM t'))


def reproduce() -> None:
    with cluster(catalogs=3, workers=2) as c:
        url = c.url()
        c.session().run('CREATE TABLE t AS SELECT 1 AS n')
        control = answer_after_pause(c, url, 5)
        assert control == [(1,)], f'two members go on after a pause of 5 s: {control}'
        before = _raft.times_caught_up(c, 'catalog-0')
        _raft.start(c, 'catalog-0')
        assert _raft.wait_for(lambda: _raft.times_caught_up(c, 'catalog-0') > before, 40)
        time.sleep(2)
        expect_equal('two members go on after a pause of 70 s', answer_after_pause(c, url, 70), [(1,)])


main(reproduce)
