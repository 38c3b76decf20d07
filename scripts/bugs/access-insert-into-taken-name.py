# Open: rank 2.
"""Security: until a superuser revokes CREATE on public, a user who takes a table's name first reads what others then INSERT into it.

Promise: docs/sql.md: to read a table a user must "own it, or have SELECT".
Shown: admin's job is CREATE TABLE IF NOT EXISTS and an INSERT. A user has created that table, and reads the salaries.
Cause: public is open by default, and such an INSERT cannot be told from one that is meant.
Until it is fixed: REVOKE CREATE ON SCHEMA public FROM PUBLIC. See journal/bugs/access-names-can-be-squatted.md.
"""
from _security import users
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        admin = c.session()
        mal, = users(c, 'mal')
        admin.run('CREATE TABLE salaries AS SELECT 777123 AS amount')
        mal.outcome('CREATE TABLE pay_run (amount int)')
        admin.outcome('CREATE TABLE IF NOT EXISTS pay_run (amount int); INSERT INTO pay_run TABLE salaries')
        expect("admin's job gives the user no salaries", mal.outcome('TABLE pay_run') != [(777123,)], 'the user read 777123')


main(reproduce)
