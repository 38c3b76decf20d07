# Open: rank 3.
"""Broken promise: if a query of the catalogs fails in a transaction of a declared batch, and no longer fails in the batch's repeat, that gets 22023 and cannot be finished.

Promise: docs/job-keys.md, "Sent again from its start, in the same pages, it stores only what is missing".
Cause: any error makes its transaction a part. See journal/bugs/outcome-failed-catalog-query-takes-part-of-batch.md.
"""
from harness import Cluster, cluster, expect_equal, main


def send(c: Cluster, table: str, probe: str) -> object:
    s = c.session()
    s.run('SET job_key_scope = batch', f"SET job_key = '{table}'", 'INSERT INTO log VALUES (1)', 'BEGIN')
    s.outcome(probe)
    s.run('ROLLBACK')
    return s.outcome(f'CREATE TABLE IF NOT EXISTS {table} (k int)')


def reproduce() -> None:
    with cluster(workers=2) as c:
        c.session().run('CREATE TABLE log (k int)')
        for table, probe in ('control', "SELECT to_regclass('control')"), ('probed', "SELECT 'probed'::regclass"):
            for sending in 'first', 'repeated':
                expect_equal(f'{table}: the {sending} sending', send(c, table, probe), None)


main(reproduce)
