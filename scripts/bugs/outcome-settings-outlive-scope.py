# Open: rank 1.
"""Lost data: a search_path that should have ended stays in force, and later statements change the wrong schema's table.

Promise: docs/schemas-and-transactions.md gives `SET [LOCAL] search_path`, savepoints, and "Several statements in one simple-query
message are one transaction". In PostgreSQL each case below leaves the session's path as it was.
Shown: after each case the session sends `DELETE FROM t`, which means public.t. It empties other.t.
1. `SET LOCAL search_path = other; INSERT INTO t ...` as one message.
2. SET LOCAL, or set_config(..., true), outside any transaction.
3. A SET after a savepoint, and ROLLBACK TO that savepoint.
4. A SET in a message that then fails.
The same holds for TimeZone and every other setting. `SET LOCAL x TO DEFAULT` also outlasts its transaction.
Cause (confirmed): coordinator/.../session/SessionSettings.java, set, stores a local value for good when nothing is saved, and
ImplicitTransactionRule opens no transaction for a message in which at most the last statement writes. TransactionChanges.Savepoint
does not keep the settings. SessionStatementParser.set drops LOCAL from `TO DEFAULT`.
Fix: save the settings at the start of every message and at every savepoint, whether or not a workspace is needed.
"""
from _session import column, remembering_url
from harness import cluster, expect_equal, main

CASES = [
    ('control: SET LOCAL between BEGIN and COMMIT', ['BEGIN', 'SET LOCAL search_path = other', 'COMMIT']),
    ('SET LOCAL in a message', ['SET LOCAL search_path = other; INSERT INTO t SELECT 1 WHERE false']),
    ('SET LOCAL by itself', ['SET LOCAL search_path = other']),
    ('a local set_config', ["SELECT set_config('search_path', 'other', true)"]),
    ('ROLLBACK TO', ['BEGIN', 'SAVEPOINT p', 'SET search_path = other', 'ROLLBACK TO p', 'COMMIT']),
    ('a message that fails', ['SET search_path = other; SELECT * FROM missing']),
]


def reproduce():
    with cluster() as c:
        remembering_url(c)
        admin = c.session()
        admin.run('CREATE SCHEMA other')
        for what, statements in CASES:
            admin.run('CREATE OR REPLACE TABLE other.t AS SELECT 1 AS k', 'CREATE OR REPLACE TABLE t AS SELECT 2 AS k')
            s = c.session()
            for sql in statements:
                s.outcome(sql)
            s.run('DELETE FROM t')
            expect_equal(f'{what}: other.t keeps its row', column(admin, 'SELECT k FROM other.t'), [1])
        s = c.session()
        s.run('SET search_path = other', 'BEGIN', 'SET LOCAL search_path TO DEFAULT', 'COMMIT')
        expect_equal('SET LOCAL ... TO DEFAULT ends with its transaction', s.rows('SHOW search_path'), [('other',)])


main(reproduce)
