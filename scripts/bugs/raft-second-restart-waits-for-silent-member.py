"""Hang: beside a member whose machine has been silent for over a minute, a member can restart only once: if it restarts
again within a minute, on its own good disk, it never votes again, and the cluster answers nobody.

Promise: docs/catalog.md, "Restarting while others are down": "these members can restart one at a time, on any disk",
and "The exclusion ends within a second of its answering again". The silent member has not answered.
Cause (read from the code): a new MemberAbsenceWatch begins with isAbsent = false. So ExclusionProtocol.announce ends
the inherited exclusion at once, and makes it again only after another minute of silence.
"""
import time

import _raft
from harness import Cluster, Session, cluster, expect_equal, main


def restart(c: Cluster, url: str, member: str) -> object:
    before = _raft.times_caught_up(c, member)
    _raft.kill(c, member)
    _raft.start(c, member)
    _raft.wait_for(lambda: _raft.times_caught_up(c, member) > before, 30)
    time.sleep(3)
    print(_raft.log(c, member).splitlines()[-1])
    return _raft.within(15, lambda: Session(url).outcome('SELECT count(*) FROM t'))


def reproduce() -> None:
    with cluster(catalogs=3, workers=2) as c:
        url = c.url()
        c.session().run('CREATE TABLE t AS SELECT 1 AS n')
        _raft.pause(c, 'catalog-2')
        time.sleep(72)
        expect_equal('control: the cluster answers after one restart beside a silent member', restart(c, url, 'catalog-0'), [(1,)])
        expect_equal('and after a second', restart(c, url, 'catalog-0'), [(1,)])
        _raft.resume(c, 'catalog-2')


main(reproduce)
