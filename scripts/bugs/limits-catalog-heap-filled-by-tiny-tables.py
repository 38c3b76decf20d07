# Open: rank 1.
"""Crash: a few dozen tables of one row, from any user, fill the heap of every member of the catalog.

Promise: docs/guarantees.md, "Under overload, jobs may queue or be refused", and the catalog fails only with a majority of its machines. docs/sql.md
allows 1,048,576 partitions, and says of its limits that "nothing else is harmed".
Shown: a user who may store 1 MB repeats CREATE TABLE ... PARTITIONED BY HASH (k) PARTITIONS n with a different n near a million, and INSERTs one
row. Each table takes a few hundred bytes on disk and 8 MB in the catalog. After about 30 the members exit with OutOfMemoryError, all at the same
entry of the log, and nobody can read any table. The recommended 4 GB would last for about 400. The state is in the log, so members that are
started again are as full as before.
Cause (confirmed): catalog/.../table/AttemptFileGroup.java, of keeps `partitioned.cuts()`, the union of the table's partitions and the cluster's
slices, as an array with a long for each bound. No command is charged for the memory that tables take: UserQuotaChecker counts bytes on disk, and
only jobs, views, users and grants have bounds. Large DEFAULTs, range bounds and plain numbers of tables or files are unbounded in the same way.
Fix: count the memory of tables' metadata in the state machine, as ObjectDefinitionStore does for views, and refuse a commit beyond a bound for
each user and for the cluster. Keep as edges only the bounds that files use.
"""
from _store import is_running
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(catalogs=3, layout_budget=0) as c:
        admin = c.session()
        admin.run('CREATE TABLE orders AS SELECT 1 AS k', "CREATE USER ana PASSWORD 'secret'", 'ALTER USER ana SET max_stored_bytes = 1000000')
        expect_equal('the catalog answers at first', admin.outcome('SELECT k FROM orders'), [(1,)])
        members = [each['pid'] for each in c.nodes('catalog')]
        ana = c.session(0, 'ana', 'secret')
        ana.run("SET statement_timeout = '15s'")
        for made in range(50):
            if (ana.outcome(f'CREATE TABLE t{made} (k int) PARTITIONED BY HASH (k) PARTITIONS {1048573 - 3 * made}')
                    or ana.outcome(f'INSERT INTO t{made} VALUES (1)') or not all(map(is_running, members))):
                break
        dead = [pid for pid in members if not is_running(pid)]
        expect('every member of the catalog is still running', not dead, f'{len(dead)} of 3 have exited after {made} tables')
        if not dead:
            expect_equal('other users can still read', admin.outcome('SELECT k FROM orders'), [(1,)])


main(reproduce)
