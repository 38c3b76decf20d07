# Open: rank 3.
"""Broken promise: after a narrower table is renamed into the place of a join's partner, the system builds and refreshes no layout for any table.

Promise: docs/layouts.md: "When jobs repartition the same table on the same key again and again, Stowage keeps those columns in a second layout, and the exchange
disappears. Nobody has to ask for it."
Shown: a window over `orders JOIN prices` is run twice. Then prices is dropped, and an older table with fewer columns is renamed to prices. From then on
every round of choosing layouts ends in ArrayIndexOutOfBoundsException, which only the coordinator's log shows. An unrelated table gets no layout, although
the same jobs got one before. By the code it lasts until the demand is forgotten: 200 jobs, or four nights for a job that ran once in each night.
Cause (confirmed by the stack): coordinator/.../layouts/SecondLayoutChooser.java, isForCurrentTable, compares one version, which model/.../JoinedTables.java,
asTable, makes the newest of both tables'. A rename keeps a table's versions, so an older partner does not change it, and the old demand's positions reach
SecondLayoutSizeEstimator.buildCost. One exception in choose ends all its drops, refreshes and builds.
A DROP COLUMN between the two reads of SecondLayoutJobGenerator.plan throws in isWorthRefreshing too, but spoils only that round.
Fix: keep the versions of both tables in a demand, as StoredJoin does, and let an error in one table's choice spare the others.
"""
from _store import wait_for
from harness import cluster, expect, main

ROWS = 400_000
WINDOW = 'SELECT max(n) FROM (SELECT sum({}) OVER (PARTITION BY g) AS n FROM {}) x'.format


def create(s, table, columns, rows=ROWS):
    s.run(f'CREATE TABLE {table} PARTITIONED BY HASH (k) AS SELECT k, {columns} FROM generate_series(1::bigint, {rows}) AS i (k)')


def gets_layout(s, table):
    create(s, table, 'k % 5000 AS g, k % 7 AS v')
    s.run(*[WINDOW('v', table)] * 8)
    return wait_for(lambda: s.rows(f"SELECT name FROM system.layouts WHERE table_name = '{table}'"), 20)


def reproduce():
    with cluster(layout_budget=1000) as c:
        s = c.session()
        expect('control: a repeated exchange gets a layout', gets_layout(s, 'before'), 'there is none')
        create(s, 'narrow', 'k AS p', 10)
        create(s, 'prices', 'k AS p, k AS q, k AS r, k % 7 AS v')
        create(s, 'orders', 'k % 5000 AS g')
        s.run(*[WINDOW('v', 'orders JOIN prices USING (k)')] * 2)
        s.run('DROP TABLE prices', 'ALTER TABLE narrow RENAME TO prices')
        expect('a repeated exchange of an unrelated table gets a layout', gets_layout(s, 'after'), 'there is none after 20 s')


main(reproduce)
