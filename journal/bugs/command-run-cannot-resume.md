# `stowage run --night` could not resume some nights

**Scripts.** None; the review of the fixes found it.

**Found by.** [A review of the fixes to the commands](command-review.md).

**How it showed.** Run again, a night failed at a CREATE INDEX on a table that it had dropped since, and skipped what followed. With that or an EXPLAIN in a transaction it kept retrying. A finished statement that had been reformatted failed with 22023.

**Cause.** CREATE INDEX is not a job, and so had no key. Only a SELECT was allowed to fail in the repeat of a transaction. The cluster compares the exact text under a key.

**Fix.** CREATE INDEX is sent as a query without rows, and EXPLAIN is treated as SELECT is. If the key belongs to another spelling, `run` asks whether that job is done.

**Test.** `CommandOutcomesTest.aNightIsResumedThoughItLooksAtTablesThatItHasDropped` and `aNightIsResumedThoughItsFileHasBeenReformatted`.
