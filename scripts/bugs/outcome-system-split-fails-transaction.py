# Open: rank 2.
"""Broken promise: the system's own split of a growing range makes a transaction fail with 40001, although no other session has done anything.

Promise: docs/schemas-and-transactions.md lists what "another session" must have done for a transaction to fail, and adds "Compaction and automatic
layouts never cause a conflict."
Shown: the only session of a cluster loads a day's rows into a range table, and then begins a transaction that inserts one more row. Some seconds later the
system cuts the last partition. COMMIT fails with '"t" was changed by another session'. A nightly load that is followed by a transaction meets this by
design, since the load is what starts the split. The control is the same with a hash table.
Cause (confirmed): catalog/.../schema/ObjectState.java compares layout versions, and a split gives a new one. In
catalog/.../state/JobCommandProcessor.java, mustWaitFor makes maintenance wait for running jobs only, and not for open transactions.
Fix: do not publish a background split of a table of which an open transaction has a draft. Try it again later.
"""
from _store import wait_for
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(layout_budget=0) as c:
        s, observer = c.session(), c.session()

        def layout_version(table):
            return observer.rows('SELECT layout_version FROM system.tables WHERE name = %s', (table,))
        for table, layout, patience in [('control', 'HASH (k)', 1), ('t', 'RANGE (k) BOUNDS (1000, 2000)', 25)]:
            s.run(f'CREATE TABLE {table} PARTITIONED BY {layout} AS SELECT k FROM generate_series(1, 3000) AS g (k)')
            before = layout_version(table)
            s.run(f'INSERT INTO {table} SELECT k FROM generate_series(3001, 100000) AS g (k)', 'BEGIN', f'INSERT INTO {table} VALUES (100001)')
            assert layout_version(table) == before, 'the table was split before the transaction began'
            wait_for(lambda: layout_version(table) != before, patience)
            expect_equal(f'the transaction on {table} commits', s.outcome('COMMIT'), None)


main(reproduce)
