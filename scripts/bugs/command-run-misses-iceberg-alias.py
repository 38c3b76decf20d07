"""`run` orders jobs that reach one Iceberg table through two locations that share a catalog.

Promise: docs/commands.md: a night ends as if its jobs had run in the order given.
Shown: one statement appends through `lake`, and the next counts through `alias`. The store holds the append until the count is published, or for 10 s.
"""
from _files import S3, wait_until
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s, store = c.session(), S3()
        for name in ('lake', 'alias'):
            store.create_location(s, name, f", catalog 'jdbc', catalog_name 'lake', catalog_uri 'jdbc:sqlite:{c.scratch}/lake.db?busy_timeout=60000'")
        s.run('CREATE TABLE lake.db.t AS SELECT 1 AS k')
        held = []

        def hold_append(operation, key):
            if operation in ('PUT', 'CREATE') and key.endswith('.metadata.json') and not held:
                held.append(key)
                wait_until(lambda: s.outcome('TABLE counted') is None, 10)
        store.before = hold_append
        with open(f'{c.scratch}/night.sql', 'w') as night:
            night.write('INSERT INTO lake.db.t VALUES (2); CREATE TABLE counted AS SELECT count(*) AS n FROM alias.db.t;')
        c.stowage('run', night.name)
        assert held
        expect_equal('the count includes the appended row', s.rows('TABLE counted'), [(2,)])


main(reproduce)
