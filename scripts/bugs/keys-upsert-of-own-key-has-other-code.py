# Open: rank 3.
"""Broken promise: an upsert that proposes one key twice fails with 23505 in place of 21000, if it also sets that key to `excluded`'s and the key is a NUMERIC or NULLS NOT DISTINCT.

Promise: errors have PostgreSQL's codes. Seed 120 of batch_fuzzer.py meets it.
Cause: RowChangeBinder.keyEffects sees that such a key stays the same only where the join compares the columns themselves with `=`, so ChangedKeyChecks takes it for updated.
"""
from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster() as c:
        s = c.session()
        for number, key in enumerate(('INT UNIQUE', 'NUMERIC UNIQUE', 'INT UNIQUE NULLS NOT DISTINCT')):
            s.run(f'CREATE TABLE t{number} (id {key})', f'INSERT INTO t{number} VALUES (0)')
            error = s.outcome(f'INSERT INTO t{number} VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET id = excluded.id')
            expect_equal(key, str(error)[:5], '21000')


main(reproduce)
