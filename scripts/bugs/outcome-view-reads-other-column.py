# Open: rank 2.
"""Wrong answer: a view that was private while another session renamed its table's columns silently reads another column.

Promise: docs/schemas-and-transactions.md, a view "follows renames of tables and columns, keeps the columns that it had, and stands in the
way of a DROP without CASCADE", and "Where PostgreSQL would wait, the transaction fails with 40001".
Shown: the table has gross = 100 and net = 80, and the view selects gross. Another session renames gross to old_gross, and net to gross.
1. If the view was created in a transaction that was still open, its COMMIT succeeds, and everybody reads 80 through it from then on.
2. If the other session drops the column instead, both succeed, and the published view can never be read.
3. A temporary view gives 80 too. If its table is renamed and the name is used again, it reads the other table. The journal lists this
   as an open problem.
Cause (confirmed): catalog/.../schema/ColumnChangePropagation.java and NamespaceEditor.rename update only the views that the changing session
sees. TransactionCommitter.brokenDependency checks only that something has each input's name. A View.Input holds names, and not
the identity of its table and columns.
Fix: record the identity of a view's inputs and columns, and check it at COMMIT and when the view is read; or carry renames into all workspaces.
"""
from _session import failed, remembering_url, transaction
from harness import cluster, expect, main

RENAMES = ['ALTER TABLE t RENAME COLUMN gross TO old_gross', 'ALTER TABLE t RENAME COLUMN net TO gross']
VIEW = 'VIEW v AS SELECT gross FROM t'


def check(c, what, before, meanwhile, after, may_be_unreadable=False):
    own, other = c.session(), c.session()
    other.run('DROP TABLE IF EXISTS t, old CASCADE', 'CREATE TABLE t AS SELECT 100 AS gross, 80 AS net', "SET statement_timeout = '5s'")
    own.run(*before)
    transaction(other, *meanwhile)
    refused = transaction(own, *after)
    rows = own.outcome('SELECT * FROM v')
    expect(what, refused or rows == [(100,)] or (may_be_unreadable and failed(rows)), f'the view gives {rows}')
    own.outcome('DROP VIEW IF EXISTS v')


def reproduce():
    with cluster() as c:
        remembering_url(c)
        check(c, 'control: a published view follows the renames', [f'CREATE {VIEW}'], RENAMES, [])
        check(c, 'a view in an open transaction follows the renames, or is refused', ['BEGIN', f'CREATE {VIEW}'], RENAMES, ['COMMIT'])
        check(c, 'a view in an open transaction keeps its column, or is refused', ['BEGIN', f'CREATE {VIEW}'],
              ['ALTER TABLE t DROP COLUMN gross'], ['COMMIT'])
        check(c, 'a temporary view follows the renames of columns, or fails', [f'CREATE TEMPORARY {VIEW}'], RENAMES, [], True)
        check(c, 'a temporary view follows the rename of its table, or fails', [f'CREATE TEMPORARY {VIEW}'],
              ['ALTER TABLE t RENAME TO old', 'CREATE TABLE t AS SELECT 5 AS gross'], [], True)


main(reproduce)
