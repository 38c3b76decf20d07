# A new Iceberg column got the values of an older one of its name

**Scripts.** None; it is a sibling of [the pruning by a namesake](external-iceberg-time-travel-pruning.md).

**Found by.** [A second review of the fixes to external files](external-review.md#a-second-review).

**How it showed.** A table had a file without field ids. After `a` was renamed and `b` took its name, the first read as NULL and the second had its values.

**Cause.** In such a file a column was always looked for under its current name too, whatever the table's name mapping said.

**Fix.** Each name stands for one field: the one that the mapping gives, or else the first that ever had the name.

**Test.** `IcebergReadTest.aNewColumnDoesNotGetTheValuesOfANamesakeInAFileWithoutIds`

**Cost.** `mapped_names` in a stage now lists all of a column's names. An older worker reads it as before.
