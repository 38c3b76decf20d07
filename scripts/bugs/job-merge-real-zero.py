# Open: rank 3.
"""Wrong answer: a MERGE on a REAL key overwrites a stored -0 with 0, in a column that it does not assign.

Promise: docs/changing-rows.md: MERGE means what it means in PostgreSQL 15, where an UPDATE leaves other columns as they are.
Shown: a row with the REAL key -0 is matched by a source row with 0, and only another column is set. The key is then 0.
With DOUBLE PRECISION it stays -0.
Cause (read from the code): sql/analyzer/TargetKeyEqualities.java, areIdenticalIfEqual, excludes DOUBLE but not REAL, so
RowChangeBinder.oldValue takes the key from the source.
Fix: use DataType.isFloatingPoint there.
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        for what, kind in ('control: DOUBLE PRECISION', 'float8'), ('REAL', 'real'):
            s.run(f'CREATE OR REPLACE TABLE t (k {kind}, v int)', "INSERT INTO t VALUES ('-0', 1)",
                  f'MERGE INTO t USING (VALUES (0::{kind}, 2)) s(k, v) ON t.k = s.k '
                  'WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.v)')
            expect_equal(what, s.outcome('SELECT k::text, v FROM t'), [('-0', 2)])


main(reproduce)
