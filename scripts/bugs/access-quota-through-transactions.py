# Open: rank 3.
"""Broken promise: a user publishes any multiple of max_stored_bytes, by creating tables of one name in several transactions.

Promise: docs/sql.md, "Limits for each user": beyond max_stored_bytes "The job fails with 53400 as it commits". It is what keeps one user from filling the workers' disks.
Shown: a user with a limit of 5 MB opens eight transactions, and creates a table `t` of 1.9 MB in each. Each then renames its table and commits.
The user ends up owning 15 MB. With 500 sessions at each coordinator that is 250 times the limit, and more.
Cause: catalog/state/UserQuotaChecker.java, storedBytesOf, merges all private copies of one name by taking the largest, although the copies of different
transactions have different files. Neither a rename nor COMMIT checks the limit. Confirmed by this script.
Fix: count the distinct files of the user's tables and copies. Or check the limit again at COMMIT, and count what each open transaction has written.
"""
from _security import is_error, login, users
from harness import cluster, expect, main

ROWS = 'AS SELECT md5(i::text) AS a FROM generate_series(1, 60000) g(i)'
LIMIT = 5 << 20


def reproduce():
    with cluster() as c:
        admin = c.session()
        mal, = users(c, 'mal')
        admin.run(f'ALTER USER mal SET max_stored_bytes = {LIMIT}')
        mal.run(f'CREATE TABLE a {ROWS}', f'CREATE TABLE b {ROWS}')
        expect('control: a third table is refused', is_error(mal.outcome(f'CREATE TABLE c {ROWS}'), '53400'))
        mal.run('DROP TABLE a, b')

        sessions = [login(c, 'mal') for _ in range(8)]
        for session in sessions:
            session.run('BEGIN')
            session.outcome(f'CREATE TABLE t {ROWS}')
        for number, session in enumerate(sessions):
            session.outcome(f'ALTER TABLE t RENAME TO t{number}')
            session.outcome('COMMIT')
        owned = sum(size for size, in admin.rows("SELECT bytes FROM system.tables WHERE owner = 'mal'"))
        expect('the user owns no more than the limit', owned <= LIMIT, f'{owned:,} bytes of {LIMIT:,}')


main(reproduce)
