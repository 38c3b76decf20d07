"""Lost data: if a table's first plain index is made and dropped while a transaction that has deleted or updated its rows
is open, an INSERT that overlaps that COMMIT is confirmed, and from then on every read of the table fails with XX000.

Promise: P12, P16 and P26: confirmed rows are never lost, and writers of one table do not lose each other's rows.
Cause: the first plain index gives the fields ids under the same layout version (FieldAlteration.applyUnderSameVersions), and
DROP INDEX leaves them. The table's ObjectState is then as it was, so CatalogTransaction.takeOverPlainIndexes does nothing, and
the COMMIT publishes the copy's fields, which have no ids. The other writer's files are stamped with ids, and pass the check of
the layout version. VerifiedFileLayout.hasTypesOf refuses them, as in job-regroup-fails-inside-after-plain-index.
The files are intact: another CREATE INDEX makes the table readable again, but nothing says so.
"""
from harness import Cluster, cluster, expect_equal, main

INDEX = 'CREATE INDEX {0}_v ON {0} (v)', 'DROP INDEX {0}_v'


def overlap(c: Cluster, table: str, meanwhile: tuple[str, ...]) -> object:
    changer, loader, owner = c.session(), c.session(), c.session()
    owner.run(f'CREATE TABLE {table} AS SELECT i AS id, 1 AS v FROM generate_series(1, 1000) g(i)')
    changer.run('BEGIN', f'UPDATE {table} SET v = 2 WHERE id = 1')
    owner.run(*(sql.format(table) for sql in meanwhile))
    loader.run('BEGIN', f'INSERT INTO {table} VALUES (1001, 10)')
    expected = 1000
    for session, gain in (changer, 1), (loader, 10):
        outcome = session.outcome('COMMIT')
        assert outcome is None or outcome.startswith('40001'), outcome
        expected += 0 if outcome else gain
    return owner.outcome(f'SELECT sum(v) - {expected} FROM {table}')


def reproduce() -> None:
    with cluster() as c:
        expect_equal('control: without an index, all that was confirmed is read', overlap(c, 'plain', ()), [(0,)])
        expect_equal('control: likewise with an index that stays', overlap(c, 'kept', INDEX[:1]), [(0,)])
        expect_equal('likewise with one that is dropped again', overlap(c, 'dropped', INDEX), [(0,)])
        expect_equal('that table can be compacted', c.session().outcome('ALTER TABLE dropped COMPACT'), None)


main(reproduce)
