# Open: rank 2.
"""Security: any user can take a name first, and so receive a superuser's rows or answer another user's queries. No administrator can prevent it.

Promise: docs/sql.md: to read a table a user must "own it, or have SELECT". The documents say that anybody may create a table in public, or a schema, and that a
replaced table keeps its owner. Together those hand data to a user whom nobody granted anything. PostgreSQL closes both doors by default.
Shown: (1) admin's nightly job begins with CREATE OR REPLACE TABLE pay_run AS SELECT ... FROM salaries. A user creates an empty pay_run during the day. The job
succeeds, the table is still that user's, and the user reads the salaries. (2) ann uses PostgreSQL's usual search_path of "$user", public. Another user creates the
schema `ann`, opens it to PUBLIC, and puts a table `rates` in it. Her queries of `rates` now read that table. REVOKE CREATE ON SCHEMA public is refused, and there is
no right to create schemas that could be revoked.
Cause: catalog/access/AccessControl.java, recordChange, keeps the owner and the grants when a superuser replaces another user's table.
catalog/schema/SchemaCommandExecutor.java, createSchema, lets anybody take any name. sql/statement/TargetNameParser.java, changeableSchema, refuses to close public. Confirmed by this script.
Fix: let a superuser close public (REVOKE CREATE ON SCHEMA public FROM PUBLIC), or refuse CREATE OR REPLACE of another user's table. Keep a schema that is named
after a user for that user, or let "$user" mean only a schema that the user owns.
"""
from _security import is_error, users
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        admin = c.session()
        ann, mal = users(c, 'ann', 'mal')
        admin.run('CREATE TABLE salaries AS SELECT 777123 AS amount')
        ann.run('CREATE TABLE rates AS SELECT 10 AS cents', 'SET search_path = "$user", public')
        expect('control: the salaries are closed', is_error(mal.outcome('SELECT * FROM salaries'), '42501'))
        expect_equal('control: ann reads her rates', ann.outcome('SELECT cents FROM rates'), [(10,)])
        print('closing public:', admin.outcome('REVOKE CREATE ON SCHEMA public FROM PUBLIC') or 'done')
        admin.outcome('REVOKE CREATE ON DATABASE stowage FROM PUBLIC')

        mal.outcome('CREATE TABLE pay_run (amount int)')
        admin.outcome('CREATE OR REPLACE TABLE pay_run AS SELECT amount FROM salaries')
        expect("admin's job gives the user no salaries", mal.outcome('SELECT amount FROM pay_run') != [(777123,)], 'the user read 777123')

        for sql in ('CREATE SCHEMA ann', 'CREATE TABLE ann.rates AS SELECT 0 AS cents', 'GRANT ALL ON SCHEMA ann TO PUBLIC', 'GRANT ALL ON ann.rates TO PUBLIC'):
            mal.outcome(sql)
        expect_equal('ann still reads her rates', ann.outcome('SELECT cents FROM rates'), [(10,)])


main(reproduce)
