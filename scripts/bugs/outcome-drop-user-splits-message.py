# Open: rank 3.
"""Wrong answer: a message that fails after a DROP USER leaves the statements before that published.

Promise: docs/schemas-and-transactions.md, several statements in one message are one transaction.
Cause: users are not kept in workspaces, and DROP USER sees only what is published, so TransactionBlock.prepareFor commits first.
"""
from _session import column, failed
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t AS SELECT 1 AS k', 'CREATE USER eve')
        assert failed(s.outcome('DELETE FROM t; DROP USER eve; SELECT 1 / 0'))
        expect_equal('the rows are still there', column(s, 'TABLE t'), [1])


main(reproduce)
