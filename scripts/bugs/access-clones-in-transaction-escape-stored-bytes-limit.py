# Open: rank 3.
"""Broken promise: in one transaction a user makes any number of clones, and then owns many times her max_stored_bytes.

A change of layout, which is always allowed, then gives each clone files of its own.

Promise: P90, and docs/history.md: a clone "counts in full against max_stored_bytes".
Cause: UserQuotaChecker.countedBytes counts only the files that a transaction has written, so its earlier clones count as 0, and
COMMIT does not check the limit.
"""
import harness

LIMIT = 1 << 20


def reproduce() -> None:
    with harness.cluster(workers=2) as cluster:
        admin = cluster.session()
        clones = [f'CREATE TABLE c{n} CLONE t' for n in range(20)]
        for user, label, statements in (('ann', 'control: one at a time', clones),
                                        ('bo', 'in one transaction', ['BEGIN', *clones, 'COMMIT'])):
            admin.run(f"CREATE USER {user} PASSWORD 'secret'", f'ALTER USER {user} SET max_stored_bytes = {LIMIT}')
            session = cluster.session(user=user, password='secret')
            session.run('CREATE TABLE t AS SELECT g AS id, md5(g::text) AS note FROM generate_series(1, 20000) g')
            for sql in statements:
                session.outcome(sql)
            owned = admin.rows('SELECT sum(bytes) FROM system.tables WHERE owner = %s', (user,))[0][0]
            harness.expect(f'{label}, clones stay within the limit', owned <= LIMIT, f'she owns {owned} bytes of {LIMIT}')


harness.main(reproduce)
