# A patch missed the rows that a mend had brought back

**Scripts.** `night-patch-misses-rows-that-a-mend-swaps`

**Found by.** A model that tested nights.

**How it showed.** After a mend had deleted other rows of a file, a recurring job or a REFRESH found that no input had changed, and kept its old rows.

**Cause.** `ChangedRows` took a file with as many rows for unchanged, and one with fewer for a subset.

**Fix.** It compares ids, and subtracts two vectors only within [one lineage](../version-lineage.md). Across lineages, all rows of such a file count as removed and added.

**Test.** `MendBesideRewritesTest.aPatchFindsTheRowsThatHaveComeBack`. It has a job that recurs, and a REFRESH.

**Cost.** The first patch after a mend recomputes the keys of whole files.
