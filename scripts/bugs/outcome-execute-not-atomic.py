# Open: rank 2.
"""Broken promise: a message of several statements is not one transaction if it writes by EXECUTE.

Promise: docs/schemas-and-transactions.md, "Several statements in one simple-query message are one transaction", and
docs/guarantees.md, "Any other error: ... Nothing was published".
Shown: `EXECUTE put(1); EXECUTE put(NULL)` fails with 23502 and leaves the first row. That is the message which psycopg2's
execute_batch sends for a prepared statement. `EXECUTE wipe; INSERT ...` with a failing INSERT leaves the table empty.
Cause (confirmed): coordinator/.../session/ImplicitTransactionRule.java, appliesTo, asks statement.changes(), which is empty for an
EXECUTE, because only the gateway knows what it names.
Fix: count an EXECUTE as what it names, also if its PREPARE is in the same message, or else always as a write.
"""
from _session import column, failed
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE TABLE t (k int NOT NULL)', 'PREPARE put (int) AS INSERT INTO t VALUES ($1)', 'PREPARE wipe AS DELETE FROM t')
        for what, message in [('control: two INSERTs', 'INSERT INTO t VALUES (1); INSERT INTO t VALUES (NULL)'),
                              ('two EXECUTEs', 'EXECUTE put(1); EXECUTE put(NULL)'),
                              ('an EXECUTE and an INSERT', 'EXECUTE wipe; INSERT INTO t VALUES (NULL)')]:
            s.run('TRUNCATE t', 'INSERT INTO t VALUES (7)')
            assert failed(s.outcome(message))
            expect_equal(f'{what} that fail leave the table as it was', column(s, 'SELECT k FROM t'), [7])


main(reproduce)
