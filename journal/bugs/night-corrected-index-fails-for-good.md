# A corrected CREATE INDEX met its former index

**Found by.** A model that tested the fixes to nights and batches.

**How it showed.** The night failed with 42P07, or with IF NOT EXISTS kept the former index.

**Cause.** A plain index is a write that changes nothing, so its withdrawal went unnoticed.

**Fix.** A new named index on a table with such a withdrawn write takes along the job that creates the table, or is stale until `--rerun`. A receipt cannot tell an index from a comment or a layout, so their withdrawal counts too. A corrected transaction that has the index beside a load is still missed.

**Test.** `NightReceiptsTest.aCorrectedIndexGetsItsTableMadeAnew` and `orIsStaleUntilTheFormerIsDropped`
