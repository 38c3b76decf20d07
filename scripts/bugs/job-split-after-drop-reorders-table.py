# Open: rank 3.
"""Wrong answer: an ordered table is read out of order after its last sort key has been dropped and a partition is then split.

Promise: P2, a table made from a query with a top-level ORDER BY keeps that order. Without `id` the table "is sorted by the keys before it", and docs/sql.md lets
SPLIT PARTITION lose only "an order on columns that the table does not have". It still has `day`. Either statement alone keeps the order, and so does the opposite sequence.
Cause: the table is now Unpartitioned(4), and is read by the numbers of its partitions. SplitPartitionPlanner.halve keeps an order only if there is one partition.
Otherwise splitUnpartitioned deals the rows into two halves, and numbers the second as the last partition.
"""
from harness import cluster, expect, main

SPLIT, DROP = 'ALTER TABLE t SPLIT PARTITION 0', 'ALTER TABLE t DROP COLUMN id'


def reproduce():
    with cluster(layout_budget=0) as c:
        session = c.session()
        for statements in ([SPLIT], [DROP], [SPLIT, DROP], [DROP, SPLIT]):
            session.run('CREATE OR REPLACE TABLE t PARTITIONED BY RANGE (day, id) PARTITIONS 4 AS '
                        'SELECT i / 100 AS day, i AS id FROM generate_series(1, 30000) i ORDER BY day, id', *statements)
            days = [day for day, in session.rows('SELECT day FROM t')]
            falls = [(one, other) for one, other in zip(days, days[1:]) if other < one]
            expect(f'the table is read in order after {"; ".join(statements)}', len(days) == 30000 and not falls, falls[:5])


main(reproduce)
