# Open: rank 3.
"""Broken promise: a sum that CREATE TABLE AS stored refuses later values with more places (22003) if any other column of its input held a DECIMAL of 1e20 or more.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: sql/.../typing/OpenScaleDecimals.java, hasHugeNumbers, looks at every column of a table that is read, even at one that the query does not use.
Fix: look only at the columns that the query uses.
Until it is fixed: cast to a scale, as in sum(x)::numeric(38,6).
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        for what, barcode in ('control', 1), ('beside a barcode of 22 digits', 10 ** 21):
            s.run('CREATE OR REPLACE TABLE parcels (barcode numeric(38,0), price numeric(12,2))', f'INSERT INTO parcels VALUES ({barcode}, 1.25)',
                  'CREATE OR REPLACE TABLE totals AS SELECT sum(price) AS total FROM parcels')
            expect_equal(f'{what}: the total can be raised by 19%', s.outcome('UPDATE totals SET total = total * 1.19'), None)


main(reproduce)
