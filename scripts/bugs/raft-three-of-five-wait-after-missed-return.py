# Open: rank 3, by a race.
"""Hang: of five members, if one is paused while two stopped ones come back, and the other two die before it wakes, the three
that run answer nobody until one of the dead is back.

Promise: P54, docs/guarantees.md: the catalog goes on with a minority of its members down. docs/catalog.md states the exception.
Cause: the paused member still excludes the two, and only a witness can end that (journal/member-exclusion.md).
"""
import time

import _raft
from harness import Session, cluster, expect_equal, main


def reproduce() -> None:
    with cluster(catalogs=5, workers=2) as c:
        url, stopped = c.url(), ('catalog-3', 'catalog-4')
        c.session().run('CREATE TABLE t AS SELECT 1 AS n')
        _raft.kill(c, *stopped)
        Session(url).run('INSERT INTO t VALUES (2)')
        time.sleep(5)
        _raft.pause(c, 'catalog-0')
        before = {name: _raft.times_caught_up(c, name) for name in stopped}
        _raft.start(c, *stopped)
        assert _raft.wait_for(lambda: all(_raft.times_caught_up(c, name) > before[name] for name in stopped), 150)
        Session(url).run('INSERT INTO t VALUES (3)')
        _raft.kill(c, 'catalog-1', 'catalog-2')
        _raft.resume(c, 'catalog-0')
        expect_equal('three of five answer', _raft.within(30, lambda: Session(url).outcome('SELECT count(*) FROM t')), [(3,)])


main(reproduce)
