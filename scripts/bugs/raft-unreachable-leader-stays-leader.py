# Open: rank 2.
"""Hang: a leader that nobody can call stays leader, so one member's failed link stops the whole cluster for as long as it lasts.

Promise: docs/guarantees.md, "links may fail in one direction", and a catalog of three goes on with one member missing.
Shown: calls to one member's port are dropped, as by a wrong firewall rule, while its own calls still work. For a follower nothing happens (the control).
For the leader no statement is answered any more, although two members, the coordinator and all workers can reach each other. Killing that member
ends the outage at once. Needs root, unshare, ip and nft.
Cause (read from the code): the leader sends its heartbeats on connections that it opened, so the followers never stand for election.
CatalogClientService.call on a follower only declines and names the leader. Nothing forwards a request, and nothing tells the leader that it cannot be called.
Fix: have a leader step down, and not stand for a while, when no majority has been able to call it lately; the members already call each other for
their clocks. A leader that only the coordinators cannot call also needs a follower to pass requests on, over a link that works.
"""
import os
import subprocess
import sys

from _raft import kill, leader, members, wait_for, within
from harness import Session, cluster, expect_equal, main


def drop_calls_to(port):
    rules = f'flush ruleset\ntable ip t {{\nchain c {{ type filter hook input priority 0; tcp dport {port} drop; }}\n}}\n'
    subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)


def reproduce():
    if os.environ.get('STOWAGE_BUG_NAMESPACE') != str(os.getpid()):
        os.environ['STOWAGE_BUG_NAMESPACE'] = str(os.getpid())
        os.execvp('unshare', ['unshare', '--net', sys.executable, '-B', *sys.argv])
    subprocess.run(['ip', 'link', 'set', 'lo', 'up'], check=True)
    with cluster(catalogs=3, layout_budget=0) as c:
        url, ports = c.url(), {node['name']: node['address'].split(':')[1] for node in c.nodes('catalog')}
        Session(url).run('CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1)')
        first = wait_for(lambda: leader(c), 20)

        def answer(seconds):
            return within(seconds, lambda: wait_for(lambda: within(seconds, lambda: Session(url).outcome('SELECT k FROM t')) == [(1,)], seconds, 1) and 'right')

        drop_calls_to(ports[next(name for name in members(c) if name != first)])
        expect_equal('a query is answered while nobody can call a follower', answer(30), 'right')
        drop_calls_to(ports[first])
        expect_equal('a query is answered within 40 seconds while nobody can call the leader', answer(40), 'right')
        kill(c, first)
        expect_equal('a query is answered once that member is dead', answer(40), 'right')


main(reproduce)
