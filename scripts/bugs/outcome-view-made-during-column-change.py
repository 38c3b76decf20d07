# Open: rank 2.
"""Wrong answer: a view that is created while another session renames its table's columns silently reads other columns, or none.

Promise: docs/schemas-and-transactions.md, a view "follows renames of tables and columns, keeps the columns that it had, and stands in the
way of a DROP without CASCADE", and "Where PostgreSQL would wait, the transaction fails with 40001".
Shown: the table has gross = 100 and net = 80. All views here are ordinary ones, made outside any transaction.
1. A transaction swaps the two names. Before its COMMIT, another session creates a view of the table. Both succeed, and the view gives (80, 100)
   from then on. Created before the transaction or after it, the view gives (100, 80).
2. If the transaction drops a column instead, both succeed, and the view can never be read. A DROP TABLE in its place gets 40001, as it should.
3. With no transaction at all, a CREATE VIEW and a RENAME COLUMN that are sent together both succeed, and in about half of the tries the view can never be read.
Cause (confirmed by behaviour): for 1 and 2, catalog/.../schema/ColumnChangePropagation.java updates the views that exist when the ALTER runs, and
TransactionCommitter looks for new dependents only of tables that are dropped. For 3, coordinator/.../lifecycle/SchemaStatementRunner.java, command, binds the
view against a snapshot, and SchemaCommand.CreateView carries no version of its inputs for the catalog to check.
Fix: fail a COMMIT that changed a table's columns if the table has gained a view since. Let CreateView name its inputs' versions, and bind again on a mismatch.
"""
import time

from _files import Background
from _session import failed, transaction
from harness import cluster, expect, main

SWAP = ['ALTER TABLE t RENAME gross TO x', 'ALTER TABLE t RENAME net TO gross', 'ALTER TABLE t RENAME x TO net']
FRESH = ['DROP TABLE IF EXISTS t CASCADE', 'CREATE TABLE t AS SELECT 100 AS gross, 80 AS net']
VIEW = 'CREATE VIEW v AS SELECT * FROM t'


def reproduce():
    with cluster() as c:
        s, other = c.session(), c.session()
        s.run("SET statement_timeout = '5s'")
        for what, before, after in [('control: a view from before a swap of names', [], ['BEGIN', *SWAP, 'COMMIT']),
                                    ('a view from during a swap of names', ['BEGIN', *SWAP], ['COMMIT']),
                                    ('a view from during a DROP COLUMN', ['BEGIN', 'ALTER TABLE t DROP gross'], ['COMMIT'])]:
            s.run(*FRESH)
            other.run(*before)
            refused = s.outcome(VIEW)
            transaction(other, *after)
            rows = s.outcome('SELECT * FROM v')
            expect(what, refused or rows == [(100, 80)], f'the view gives {rows}')

        broken = []
        for turn in range(60):
            s.run(*FRESH)
            rename = Background(other, SWAP[0])
            time.sleep(turn % 10 / 1000)
            refused = s.outcome('CREATE VIEW v AS SELECT gross FROM t')
            rename.result()
            if not refused and failed(rows := s.outcome('SELECT * FROM v')):
                broken.append(rows)
        expect('a view that races with a rename follows it, or is refused', not broken, f'{len(broken)} of 60 cannot be read: {broken[:1]}')


main(reproduce)
