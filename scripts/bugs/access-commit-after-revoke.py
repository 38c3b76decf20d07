# Open: rank 1.
"""Security: COMMIT publishes a transaction's writes after its user has lost the right to make them.

Promise: docs/sql.md: a job's "right to write [is checked] as it publishes: after a REVOKE a running job may finish reading, but cannot write", and a REVOKE
"holds on every coordinator when it returns". docs/schemas-and-transactions.md: a transaction fails if another session has changed its table's rights.
Shown: a user sends BEGIN and DELETE FROM ledger, and leaves the transaction open, for as long as the user likes. The right is taken away, and then COMMIT
succeeds and the rows are gone. A REVOKE on the one table is noticed. REVOKE ON ALL TABLES, REVOKE USAGE ON SCHEMA and ALTER USER ... NOSUPERUSER are not.
The former superuser can even go on changing the table, because the private copy that it gave to itself decides its rights.
Cause: catalog/schema/TransactionCommitter.java, commit, checks no privilege. It relies on CatalogTransaction.conflictOver, which compares only
AccessControl.describeRights of the object itself: its owner, and the grants that name it. Confirmed by this script.
Fix: record in each draft the privileges that its statements needed, and check them against the published objects at COMMIT.
"""
from _security import users
from harness import cluster, expect_equal, main

CASES = [
    ('control: a REVOKE on the table', 'ledger', ['GRANT ALL ON ledger TO mal'], 'REVOKE ALL ON ledger FROM mal'),
    ('REVOKE ON ALL TABLES', 'ledger', ['GRANT ALL ON ALL TABLES TO mal'], 'REVOKE ALL ON ALL TABLES FROM mal'),
    ('REVOKE USAGE ON SCHEMA', 'books.ledger', ['GRANT USAGE ON SCHEMA books TO mal', 'GRANT ALL ON books.ledger TO mal'],
     'REVOKE USAGE ON SCHEMA books FROM mal'),
    ('NOSUPERUSER', 'ledger', ['ALTER USER mal SUPERUSER'], 'ALTER USER mal NOSUPERUSER'),
]


def reproduce():
    with cluster() as c:
        admin = c.session()
        ann, mal = users(c, 'ann', 'mal')
        ann.run('CREATE SCHEMA books')
        for what, table, grants, revoke in CASES:
            ann.run(f'DROP TABLE IF EXISTS {table}', f'CREATE TABLE {table} AS SELECT 1 AS entry')
            admin.run(*grants)
            mal.run('BEGIN', f'DELETE FROM {table}')
            admin.run(revoke)
            mal.outcome('COMMIT')
            expect_equal(f'{what} keeps the open transaction from deleting the row', ann.outcome(f'SELECT entry FROM {table}'), [(1,)])


main(reproduce)
