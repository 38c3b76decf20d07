# Open: rank 1.
"""Lost data: a confirmed INSERT vanishes at the COMMIT of a transaction that renamed the table and gave its name to another.

Promise: docs/guarantees.md, "Writers of one table do not lose each other's rows". docs/schemas-and-transactions.md, "Where
PostgreSQL would wait, the transaction fails with 40001". In PostgreSQL the INSERT waits for the transaction, and then goes into the
table that has the name by then.
Shown: session A rebuilds a table in the usual way: BEGIN, rename it, create the new one from the old one, compare the counts, drop
the old one, COMMIT. Session B inserts a row after the copy was made, is told "INSERT 0 1", and reads the row back. A's COMMIT
succeeds, and the row is in no table. In the second case A rotates an inbox, and in the third it swaps a table in as dbt does, and
drops the old one after its COMMIT. Without A's second read of the renamed table, the rebuild keeps the row, as it should.
Cause (confirmed): catalog/.../schema/CatalogTransaction.java. wasChangedByOthers forgives new rows in any table that is the origin of a
renamed copy, even if the transaction has given the name to another table, so the rows follow the old table to its new name. And
catchUp moves the draft's `replaced` state forward when the renamed copy is read, so a later DROP or TRUNCATE of it is no conflict either.
Fix: rows that others add under a name which the transaction has renamed away and used again are a conflict (40001). catchUp must not
forget that conflict.
"""
import threading

from _session import column, remembering_url, transaction
from harness import cluster, expect, main


def race(c, what, before, after, homes):
    """B inserts 3 into `inbox` between the two halves of A's transaction. If that is confirmed, one of `homes` must have it."""
    a, b, reader = c.session(), c.session(), c.session()
    reader.run('DROP TABLE IF EXISTS inbox, old, fresh, archive', 'CREATE TABLE inbox (k int)',
               'CREATE TABLE archive (k int)', 'INSERT INTO inbox VALUES (1), (2)')
    assert transaction(a, 'BEGIN', *before) is None
    told = []
    insert = threading.Thread(target=lambda: told.append(b.outcome('INSERT INTO inbox VALUES (3)')))
    insert.start()
    insert.join(10)  # An INSERT that waits for the transaction is right too.
    error = transaction(a, *after)
    insert.join(60)
    rows = {table: column(reader, f'SELECT k FROM {table}') for table in homes}
    expect(what, told != [None] or any(3 in found for found in rows.values()),
           f'the INSERT was confirmed, the transaction {"got " + error if error else "was committed"}, and the tables are {rows}')


def reproduce():
    with cluster() as c:
        remembering_url(c)
        rebuild = ['ALTER TABLE inbox RENAME TO old', 'CREATE TABLE inbox AS SELECT k::bigint AS k FROM old']
        race(c, 'control: a rebuild that drops the old table at once', rebuild, ['DROP TABLE old', 'COMMIT'], ['inbox'])
        race(c, 'a rebuild that reads the old table once more', rebuild,
             ['SELECT count(*) FROM old', 'DROP TABLE old', 'COMMIT'], ['inbox'])
        race(c, 'a rotation that archives the rows and deletes them',
             ['ALTER TABLE inbox RENAME TO old', 'CREATE TABLE inbox (k int)', 'INSERT INTO archive SELECT * FROM old'],
             ['DELETE FROM old', 'COMMIT'], ['inbox', 'archive', 'old'])
        race(c, 'a swap whose old table is dropped after the COMMIT',
             ['ALTER TABLE inbox RENAME TO old', 'CREATE TABLE fresh AS SELECT * FROM old', 'ALTER TABLE fresh RENAME TO inbox'],
             ['COMMIT', 'DROP TABLE old'], ['inbox'])


main(reproduce)
