"""Crash: a few dozen cursors over a table with a large definition fill a coordinator's heap.

Promise: docs/security.md: what a user's sessions hold is limited.
Shown: a table has a DEFAULT of 6 MB. One session declares cursors over it, and a coordinator of 500 MB exited at the 34th.
Cause: an open result keeps its tables' definitions and lists of files, to compute lost rows again. Only its pages were charged.
Fix: charge them too, for results that stay open beside others.
"""
from _overload import dead
from harness import cluster, expect, main


def declare_until_refused(session, table):
    for i in range(60):
        if error := session.outcome(f"DECLARE c{i} CURSOR WITH HOLD FOR SELECT k, repeat('x', 1000) || g FROM {table}, generate_series(1, 2000) g (g)"):
            break
    return i, error


def reproduce():
    with cluster(workers=2, coordinator_memory='500m') as c:
        nodes = c.nodes('coordinator')
        c.session().run("CREATE USER mal PASSWORD 'pw-mal-123'")
        mal, text = c.session(0, 'mal', 'pw-mal-123'), '\u20ac' * 2_000_000
        mal.run(f"CREATE TABLE t (k int, u text DEFAULT '{text}')", "INSERT INTO t VALUES (1, '')")
        errors = [error for i in range(60) if (error := mal.outcome(f'DECLARE short{i} CURSOR WITH HOLD FOR SELECT k FROM t'))]
        expect('cursors with one row keep no table, and are all accepted', not errors, errors[:1])
        i, error = declare_until_refused(mal, 't')
        expect('some cursors are accepted, and then one is refused', i > 0 and str(error).startswith('53000'), f'cursor {i}: {error}')
        mal.run('CLOSE ALL', 'CREATE TABLE small (k int)', 'INSERT INTO small VALUES (1)')
        more, error = declare_until_refused(mal, 'small')
        expect('it was refused for its table, and not for its rows', more > 2 * i, f'{i} cursors, and {more} over a small table')
        expect('the coordinator outlives them', not dead(nodes), 'it died')


main(reproduce)
