# Open: rank 2.
"""Security: until a superuser revokes CREATE on public and on the database, a user who takes a name first and poses as a colleague reads what others then INSERT under it.

Promise: docs/sql.md: to read a table a user must "own it, or have SELECT".
Shown: she (1) grants her table to everybody, and another user's CREATE TABLE IF NOT EXISTS settles for it; (2) drops her schema with admin's table in it, and makes both anew;
(3) has admin replace her table by a query that reads no table; (4) makes a schema that admin's search path names and that did not exist.
Cause: these statements are also those of users who share a table or a schema, and PostgreSQL runs them too.
Until it is fixed: REVOKE CREATE ON SCHEMA public FROM PUBLIC, and ON DATABASE stowage. See journal/bugs/access-shared-name-taken-first.md.
"""
from _security import users
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        admin = c.session()
        ann, mal = users(c, 'ann', 'mal')
        admin.run('CREATE TABLE salaries AS SELECT 777123 AS amount', 'GRANT SELECT ON salaries TO ann', 'CREATE TABLE run (amount int)')

        mal.run('CREATE TABLE shared (amount int)', 'GRANT ALL ON shared TO PUBLIC')
        ann.outcome('CREATE TABLE IF NOT EXISTS shared (amount int); INSERT INTO shared TABLE salaries')

        mal.run('CREATE SCHEMA pay')
        admin.outcome('CREATE SCHEMA IF NOT EXISTS pay; CREATE TABLE pay.run (amount int)')
        mal.outcome('DROP SCHEMA pay CASCADE; CREATE SCHEMA pay; CREATE TABLE pay.run (amount int)')
        admin.outcome('INSERT INTO pay.run TABLE salaries')

        mal.run('CREATE TABLE emptied (amount int)')
        admin.outcome('CREATE OR REPLACE TABLE emptied AS SELECT 0 AS amount WHERE false; INSERT INTO emptied TABLE salaries')

        mal.run('CREATE SCHEMA staging', 'CREATE TABLE staging.run (amount int)')
        admin.run('SET search_path = staging, public')
        admin.outcome('INSERT INTO run TABLE salaries')

        for table in ('shared', 'pay.run', 'emptied', 'staging.run'):
            expect(f'{table} gives the user no salaries', mal.outcome(f'TABLE {table}') != [(777123,)], 'the user read 777123')


main(reproduce)
