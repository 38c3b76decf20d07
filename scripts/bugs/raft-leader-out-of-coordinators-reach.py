"""Hang: a coordinator that cannot call the catalog's leader answers nothing, although it can call the other members and they can call the leader.

Promise: docs/guarantees.md, "links may fail in one direction", and a catalog of three goes on with one member missing.
Shown: the coordinator's calls to the leader's port are dropped. The members see nothing wrong. Needs root, unshare, ip, ss, setpriv and nft.
"""
import subprocess

from _links import COORDINATORS, cuttable_cluster, enter_namespace
from _raft import leader, wait_for, within
from harness import Session, expect, main


def reproduce():
    enter_namespace()
    with cuttable_cluster(catalogs=3) as (c, _):
        url, ports = c.url(), {node['name']: node['address'].split(':')[1] for node in c.nodes('catalog')}
        Session(url).run('CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1)')
        port = ports[wait_for(lambda: leader(c), 20)]
        subprocess.run(['nft', '-f', '-'], text=True, check=True, input=f"""table ip leader {{
          chain sent {{ type filter hook output priority 0; tcp dport {port} meta skgid {COORDINATORS} ct mark set 1; }}
          chain arrived {{ type filter hook input priority 0; tcp dport {port} ct mark 1 counter drop; }}
        }}""")
        expect('a query is answered', wait_for(lambda: within(40, lambda: Session(url).outcome('SELECT k FROM t')) == [(1,)], 40, 1))
        assert 'packets 0 ' not in subprocess.run(['nft', 'list table ip leader'], capture_output=True, text=True).stdout, 'no call was dropped'


main(reproduce)
