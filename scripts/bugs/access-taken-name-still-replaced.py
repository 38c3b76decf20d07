# Open: rank 2.
"""Security: a superuser's CREATE OR REPLACE of a table whose name a user took first is not refused if its query has LIMIT 0 or names pg_views without its schema.

Promise: docs/sql.md: to read a table a user must "own it, or have SELECT".
Shown: the user reads the salaries that admin inserts into the empty table, and the text of a view that is hidden from her.
Cause: coordinator/.../statement/TableChangeBuilder.java, readsOnlyStoredTables, passes both. A scan that the optimizer removes pins no table for the catalog to check.
Fix: count as a reload a query whose names resolve to pg_catalog, or that names a table that it does not pin.
Until it is fixed: REVOKE CREATE ON SCHEMA public FROM PUBLIC. See journal/bugs/second-review.md.
"""
from _security import users
from harness import cluster, expect, main

JOBS = {'control': 'CREATE OR REPLACE TABLE {0} (amount int); INSERT INTO {0} TABLE salaries',
        'LIMIT 0': 'CREATE OR REPLACE TABLE {0} AS SELECT * FROM salaries LIMIT 0; INSERT INTO {0} TABLE salaries',
        'WHERE false': 'CREATE OR REPLACE TABLE {0} AS SELECT * FROM salaries WHERE false; INSERT INTO {0} TABLE salaries',
        'pg_views': "CREATE OR REPLACE TABLE {0} AS SELECT definition FROM pg_views WHERE viewname = 'top'",
        'pg_catalog.pg_views': "CREATE OR REPLACE TABLE {0} AS SELECT definition FROM pg_catalog.pg_views WHERE viewname = 'top'"}


def reproduce():
    with cluster(workers=2) as c:
        admin = c.session()
        mal, = users(c, 'mal')
        admin.run('CREATE TABLE salaries AS SELECT 777123 AS amount', 'CREATE VIEW top AS SELECT * FROM salaries WHERE amount = 777123')
        assert mal.rows("SELECT definition FROM pg_views WHERE viewname = 'top'") == []
        for n, (what, job) in enumerate(JOBS.items()):
            mal.run(f'CREATE TABLE pay_run{n} (amount int)')
            admin.outcome(job.format(f'pay_run{n}'))
            seen = str(mal.outcome(f'TABLE pay_run{n}'))
            expect(f"{what}: admin's job gives the user no salary", '777123' not in seen, seen)


main(reproduce)
