# A table with a RANGE key of json could not be split

**Found by.** A model that tested the core.

**How it showed.** SPLIT PARTITION and SPLIT LARGE PARTITIONS failed with 42883, at a place in SQL that the user had not written.

**Cause.** New bounds are found by a query that sorts the keys, and SQL cannot sort json.

**Fix.** That query sorts json, and arrays of it, by their text, which is how they are routed.

**Test.** `RangeGrowthTest.aKeyOfJsonIsSplitByItsText`

**Cost.** None.
