"""Broken promise: a declared batch that was interrupted by a timeout of a query between its parts can never be resumed, since that query gets 57014 at once in every repeat.

docs/job-keys.md: a batch that was interrupted, "sent again from its start, ... stores only what is missing". A new key would store its first parts twice.

The cause: KeyedBatch.expectQuery gives the query a key, which keeps its failure even if no later part has gone by it.
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        def load(table, timeout):
            s = c.session()
            s.run('SET job_key_scope = batch', f"SET job_key = '{table}'", f'INSERT INTO {table} VALUES (0)', f'SET statement_timeout = {timeout}')
            answer = s.outcome(f"SELECT count(*) FROM {table}, generate_series(1, 3000000) g WHERE md5(g::text || id) < '1'")
            print(table, answer)
            if not isinstance(answer, str):
                s.run(f'INSERT INTO {table} VALUES (1)')

        admin = c.session()
        for table, timeout in ('control', 0), ('timed_out', 100):
            admin.run(f'CREATE TABLE {table} (id int)')
            load(table, timeout)
            load(table, 0)
            expect_equal(f'{table}: the repeat stores what is missing', admin.rows(f'SELECT id FROM {table} ORDER BY id'), [(0,), (1,)])


main(reproduce)
