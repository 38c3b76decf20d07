# A condition on extract() stayed above a join

**Scripts.** `plan-extract-filter-stays-above-join`

**Found by.** A model that tested plans and layouts.

**How it showed.** `WHERE extract(year FROM day) = 2024` skipped no subpartition in a query with a join.

**Cause.** `extract` casts a BIGINT to NUMERIC(9, 0), and any narrowing cast counted as likely to fail.

**Fix.** `NumberMagnitude` bounds a number by how it is computed, and a cast that holds the bound cannot fail. That covers the fields of intervals and `extract(...)::int` too. The expression is unchanged, since subpartitionings store it.

**Test.** `FilterPlacementTest`, which also has a cast that must stay.
