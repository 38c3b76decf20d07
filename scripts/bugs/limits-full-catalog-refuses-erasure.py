"""Broken promise: a full catalog refuses a TRUNCATE of three tables whose definitions have megabytes, though not of each in turn.

Promise: docs/catalog.md: a change that needs more room "fails with 53400; dropping, truncating, deleting and compacting still work".
Cause (read from the code): TRUNCATE of several tables is a transaction, whose copies get only the reserve of CatalogMemoryLimit.requireReserveToCopy.
"""
import itertools

from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster(layout_budget=0) as c:
        s, numbers = c.session(), itertools.count()
        defaults = ', '.join(f"c{i} text DEFAULT '{'x' * 3000}'" for i in range(1400))
        s.run('CREATE TABLE legs PARTITIONED BY HASH (id) SUBPARTITIONED BY (day) AS SELECT id, id % 20 AS day FROM generate_series(1, 1000) g(id)',
              'CREATE TABLE alone CLONE legs', 'CREATE TABLE joined CLONE legs',
              'ALTER TABLE legs ADD LAYOUT by_id (id, joined.day) JOIN joined ON id = joined.id PARTITIONED BY HASH (id)',
              f'CREATE TABLE large ({defaults})', 'INSERT INTO large DEFAULT VALUES',
              f"CREATE TABLE medium ({', '.join(f'c{i} int' for i in range(500))})", 'CREATE TABLE small (c int)')

        def when_full(sql):
            for source in ('large', 'medium', 'small'):
                while not (error := s.outcome(f'CREATE TABLE filler_{next(numbers)} CLONE {source}')):
                    pass
                assert error.startswith('53400'), error
            return next(filter(None, map(s.outcome, sql.split('; '))), None)

        expect_equal('control: a row of a table without a stored join is erased', when_full('DELETE FROM alone WHERE id = 1; ALTER TABLE alone COMPACT'), None)
        expect_equal('control: three tables are truncated in turn', when_full('TRUNCATE filler_0; TRUNCATE filler_1; TRUNCATE filler_2'), None)
        expect_equal('a row of a table with a stored join is erased', when_full('DELETE FROM joined WHERE id = 1; ALTER TABLE joined COMPACT'), None)
        expect_equal('three tables are truncated at once', when_full('TRUNCATE filler_3, filler_4, filler_5'), None)


main(reproduce)
