# Open: rank 3.
"""Broken promise: a message that writes, drops a user, creates that user again and grants to it is published in two parts. If the second fails, its client gets 40003.

Promise: docs/schemas-and-transactions.md, several statements in one message are one transaction.
Cause: users are not kept in workspaces, and the GRANT needs the new one, so TransactionBlock.prepareFor commits first.
"""
from _session import column, failed
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t AS SELECT 1 AS k', 'CREATE USER eve')
        assert failed(s.outcome('DELETE FROM t; DROP USER eve; CREATE USER eve; GRANT SELECT ON t TO eve; SELECT 1 / 0'))
        expect_equal('the rows are still there', column(s, 'TABLE t'), [1])


main(reproduce)
