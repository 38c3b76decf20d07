# Open: rank 3.
"""Hang: if a firewall answers all calls to one of three members with "connection refused", and another member dies before
that ends, the two that run answer nobody until the dead one is back.

Promise: P54, docs/guarantees.md: the catalog goes on with a minority of its members down. docs/catalog.md states the exception.
Cause: such a member cannot be told from a stopped one, whose exclusion only a witness can end (journal/member-exclusion.md).
Needs root and nft.
"""
import subprocess
import time

import _raft
from _links import enter_namespace
from harness import Session, cluster, expect_equal, main


def nft(commands: str) -> None:
    subprocess.run(['nft', '-f', '-'], check=True, text=True, input=commands)


def reproduce() -> None:
    enter_namespace()
    with cluster(catalogs=3, workers=2) as c:
        url, s = c.url(), c.session()
        s.run('CREATE TABLE t AS SELECT 1 AS n')
        port = s.rows("SELECT address FROM system.nodes WHERE name = 'catalog-2'")[0][0].split(':')[-1]
        nft(f'table inet cut {{ chain arrived {{ type filter hook input priority 0; tcp dport {port} reject with tcp reset; }}; }}')
        time.sleep(15)
        _raft.kill(c, 'catalog-0')
        nft('delete table inet cut')
        expect_equal('two members go on', _raft.within(40, lambda: Session(url).outcome('SELECT count(*) FROM t')), [(1,)])


main(reproduce)
