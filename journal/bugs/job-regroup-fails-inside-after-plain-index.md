# A plain index made healthy files unreadable

**Scripts.** `job-regroup-fails-inside-after-plain-index`, `table-unreadable-after-index-beside-transaction`

**Found by.** A model that tested the fixes of the catalog, and one that tested transactions.

**How it showed.** CREATE INDEX and an INSERT during a background REGROUP made it start again. Worse, if an index was made and dropped beside a transaction, and another one inserted, every later read failed with XX000.

**Cause.** The first index gives the fields ids under the same layout version. So one version has files with and without ids, and readers of both kinds. `hasTypesOf` refused ids where it expected none, although they equal the positions.

**Fix.** It accepts those. Tables that had become unreadable are readable again.

**Test.** `FileLayoutStampTest.idsThatEqualThePositionsAreAsGoodAsNone`, and the scripts.

**Cost.** None.
