# Open: rank 3.
"""Broken promise: once any function's body names a temporary table, no transaction of any session can drop an earlier temporary table of that name: it gets 40001 however often it is sent.

docs/sql-functions.md: a body keeps no table from being dropped. A declared batch meets this under autocommit too, since its temporary writes are transactions.

The likely cause: the function's reference is stored by the name pg_temp.x, and the COMMIT's check for new dependents takes it for one.
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        other, s = c.session(), c.session()
        other.run('CREATE TEMP TABLE stage (a int)', "CREATE FUNCTION f() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM stage'")
        other.connection.close()
        for table in 'control', 'stage':
            s.run(f'CREATE TEMP TABLE {table} (a int)', 'BEGIN', f'DROP TABLE {table}')
            expect_equal(f'{table}: the DROP is committed', s.outcome('COMMIT'), None)


main(reproduce)
