# Open: rank 3.
"""Security: after a restore that was refused for an earlier user, and repeated as the error says, a restored user gets that user's kept rows.

Promise: P24, a key belongs to its user, and P84, nobody reads what they have not been granted.
Cause: ClusterRestore.requireNoUserUpTo looks only at users that still exist. The keys of a dropped one name it by an id that the
backup's user has too, and they stay if their jobs came after the first attempt, which has reserved the backup's ids.
They also hide the restored user's own key of that name, whose repeat gets 22023.
"""
import tempfile

import harness


def keyed(session: harness.Session, key: str, sql: str) -> object:
    session.run('SET search_path = public', f"SET job_key = '{key}'")
    return session.outcome(sql)


def reproduce() -> None:
    rows = 'SELECT random() FROM generate_series(1, 1)'
    with tempfile.TemporaryDirectory(prefix='stowage-bug-') as folder:
        with harness.cluster(workers=2) as lost:
            lost.session().run("CREATE USER ann PASSWORD 'pw'", "CREATE USER bob PASSWORD 'pw'", 'CREATE TABLE t AS SELECT 1 AS i')
            lost.stowage('backup', folder)
        with harness.cluster(workers=2) as heir:
            admin = heir.session()
            admin.run("CREATE USER operator SUPERUSER PASSWORD 'pw'")
            refused = heir.stowage('restore', folder, check=False).returncode
            operators = keyed(heir.session(user='operator', password='pw'), 'check', rows)
            if refused:
                admin.run('DROP USER operator')
                heir.stowage('restore', folder)
            for user, what in (('bob', 'control: a user with another id'), ('ann', "the user with the dropped one's id")):
                got = keyed(heir.session(user=user, password='pw'), 'check', rows)
                harness.expect(f'{what} gets rows of their own', isinstance(got, list) and got != operators, f'{got}, and the operator had {operators}')


harness.main(reproduce)
