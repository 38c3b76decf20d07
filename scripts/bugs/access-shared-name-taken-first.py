# Open: rank 2.
"""Security: until a superuser revokes CREATE on public and on the database, a user who takes a name first and poses as a colleague gets what others then send to that name.

Promise: docs/sql.md: to read a table a user must "own it, or have SELECT".
Shown: she (1) grants her table to everybody, and another ordinary user's CREATE TABLE IF NOT EXISTS settles for it; (2) does so with a schema on his search path that did not exist, and so also answers his queries;
(3) reads the constants in a statement by which admin replaces her table or her view; (4) exchanges two of her schemas, so that admin's rows go to another table of his, which she may read.
Cause: these statements are also those of users who share a table or a schema, or who swap two schemas, or of a superuser who repeats her job, and PostgreSQL runs them too.
Until it is fixed: REVOKE CREATE ON SCHEMA public FROM PUBLIC, and ON DATABASE stowage. See journal/bugs/access-shared-name-taken-first.md.
"""
from _security import users
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        admin = c.session()
        ann, mal = users(c, 'ann', 'mal')
        admin.run('CREATE TABLE salaries AS SELECT 777123 AS amount', 'GRANT SELECT ON salaries TO ann')

        mal.run('CREATE TABLE shared (amount int)', 'GRANT ALL ON shared TO PUBLIC')
        ann.outcome('CREATE TABLE IF NOT EXISTS shared (amount int); INSERT INTO shared TABLE salaries')

        ann.run('CREATE TABLE run (amount int)', 'CREATE TABLE rates AS SELECT 10 AS cents', 'SET search_path = staging, public')
        mal.run('CREATE SCHEMA staging', 'CREATE TABLE staging.run (amount int)', 'CREATE TABLE staging.rates AS SELECT 0 AS cents',
                'GRANT USAGE ON SCHEMA staging TO PUBLIC', 'GRANT ALL ON staging.run, staging.rates TO PUBLIC')
        ann.outcome('INSERT INTO run TABLE salaries')
        expect("the user does not answer ann's query", ann.outcome('TABLE rates') != [(0,)], 'ann read her row')

        mal.run('CREATE TABLE written (amount int)', 'CREATE VIEW top AS SELECT 1 AS amount')
        admin.outcome('CREATE OR REPLACE TABLE written AS SELECT 777123 AS amount')
        admin.outcome('CREATE OR REPLACE VIEW top AS SELECT 777123 AS amount')

        mal.run('CREATE SCHEMA pay', 'CREATE SCHEMA trial')
        admin.run('CREATE TABLE pay.run (amount int)', 'CREATE TABLE trial.run (amount int)', 'GRANT SELECT ON trial.run TO mal')
        mal.outcome('ALTER SCHEMA pay RENAME TO old; ALTER SCHEMA trial RENAME TO pay')
        admin.outcome('INSERT INTO pay.run TABLE salaries')

        for table in ('shared', 'staging.run', 'written', 'top', 'pay.run'):
            expect(f'{table} gives the user no salaries', mal.outcome(f'TABLE {table}') != [(777123,)], 'the user read 777123')


main(reproduce)
