# Open: rank 1.
"""Wrong answer: time travel in an Iceberg table skips files by the bounds of another column, after columns were renamed.

Promise: docs/iceberg.md, "Columns are matched by field id ... renamed, dropped, added and widened columns read as they do in Spark",
and docs/guarantees.md, promise 1.
Shown: a table has (id, price, price_eur) and a tag. Then price is dropped and price_eur is renamed to price, with no write since.
read_iceberg with ref, as_of or snapshot_id shows the old columns, but WHERE price = 3 returns no row, while WHERE price + 0 = 3
returns one. After a plain rename, a filter on the old name fails with 58030.
Cause (confirmed): iceberg/.../PruningFilterTranslator.java names columns as the snapshot's schema does, and IcebergSnapshot.plan passes
that to TableScan.filter. If the chosen snapshot is also the table's current one, the library binds the names to the table's newest
schema. The answers become right again after the next write.
Fix: translate each field id to the name under which the library will bind it (or bind the predicates oneself), and do not prune
by a column that this schema lacks.
"""
from _files import create_lake, iceberg
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        create_lake(s, lake)
        for table in ('replaced', 'renamed'):
            s.run(f'CREATE TABLE lake.n.{table} AS SELECT g AS id, g AS price, g + 1000 AS price_eur FROM generate_series(1, 10) g')
        iceberg(lake, '''
            for (String name : List.of("n.replaced", "n.renamed")) {
              table(name).manageSnapshots().createTag("before", table(name).currentSnapshot().snapshotId()).commit();
            }
            table("n.replaced").updateSchema().deleteColumn("price").commit();
            table("n.replaced").updateSchema().renameColumn("price_eur", "price").commit();
            table("n.renamed").updateSchema().renameColumn("price", "cost").commit();''')
        for table, option in [('replaced', "ref => 'before'"), ('replaced', "as_of => '2999-01-01'"), ('renamed', "ref => 'before'")]:
            query = f"SELECT id FROM read_iceberg('lake', 'n.{table}', {option}) WHERE "
            expect_equal(f'control: {table}, {option}, with a filter that skips nothing', s.outcome(query + 'price + 0 = 3'), [(3,)])
            expect_equal(f'{table}, {option}, WHERE price = 3', s.outcome(query + 'price = 3'), [(3,)])


main(reproduce)
