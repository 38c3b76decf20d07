"""Security: after a REVOKE on a location, the repeat of a keyed query still gets the rows of its files and Iceberg tables.

Promise: docs/job-keys.md: a repeat gets kept rows "only while its user may still read their tables". For the cluster's own tables that holds.

Cause: a kept result listed only the catalog's tables and views as its sources, and no location.
"""
import itertools

from _files import create_lake
from harness import cluster, expect, expect_equal, main


def reproduce() -> None:
    with cluster() as c:
        admin = c.session()
        create_lake(admin, f'{c.scratch}/lake')
        admin.run("CREATE TABLE t AS SELECT 'secret' AS v", 'CREATE TABLE lake.n.t AS SELECT * FROM t', f"COPY t TO '{c.scratch}/lake/t.parquet'",
                  "CREATE USER ann PASSWORD 'pw'", 'GRANT SELECT ON t TO ann', 'GRANT SELECT ON LOCATION lake TO ann')
        ann = c.session(user='ann', password='pw')
        sources = {'control, a table': 't', 'an Iceberg table': 'lake.n.t', 'a file': f"read_parquet('{c.scratch}/lake/t.parquet')"}
        cases = list(itertools.product(sources, ('alone', 'in a transaction')))

        def read(what: str, how: str) -> object:
            ann.run(f"SET job_key = '{what} {how}'", *([] if how == 'alone' else ['BEGIN']))
            outcome = ann.outcome(f'SELECT v FROM {sources[what]}')
            ann.outcome('COMMIT')
            return outcome
        for what, how in cases * 2:
            expect_equal(f'{what}, {how}: read with the right', read(what, how), [('secret',)])
        admin.run('REVOKE SELECT ON t FROM ann', 'REVOKE SELECT ON LOCATION lake FROM ann')
        for what, how in cases:
            outcome = read(what, how)
            expect(f'{what}, {how}: withheld after the REVOKE', isinstance(outcome, str), outcome)


main(reproduce)
