# Open: rank 2.
"""Broken promise: if a transaction compacts a table and then renames or moves it, a stored join of another table keeps the deleted rows on disk.

Promise: docs/sql.md: COMPACT "also empties the stale stored joins that hold rows of `t` ... In a transaction, COMMIT does that."
Cause: coordinator/.../session/TransactionWrites.java, repeatErasure, runs the COMPACT again under the name that it had, and ignores its error.
Fix: let `erasures` follow RENAME and SET SCHEMA.
Until it is fixed: compact the table after it has its new name.
"""
from harness import cluster, expect_equal, main

ENDINGS = {'control': 'ALTER TABLE p{0} RENAME TO q{0}; ALTER TABLE q{0} COMPACT',
           'renamed': 'ALTER TABLE p{0} COMPACT; ALTER TABLE p{0} RENAME TO q{0}',
           'moved': 'ALTER TABLE p{0} COMPACT; ALTER TABLE p{0} SET SCHEMA yard'}


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE SCHEMA yard')
        for n, (what, ending) in enumerate(ENDINGS.items()):
            s.run(f"CREATE TABLE p{n} AS SELECT i AS id, 'secret' || i AS name FROM generate_series(1, 1000) g(i)",
                  f'CREATE TABLE l{n} AS SELECT i AS id, i % 1000 AS p FROM generate_series(1, 2000) g(i)',
                  f'ALTER TABLE l{n} ADD LAYOUT j JOIN p{n} ON p = p{n}.id PARTITIONED BY HASH (p)',
                  f'BEGIN; DELETE FROM p{n} WHERE id = 7; {ending.format(n)}; COMMIT')
            expect_equal(f'{what}: the join is empty', s.rows(f"SELECT bytes FROM system.layouts WHERE table_name = 'l{n}'"), [(0,)])


main(reproduce)
