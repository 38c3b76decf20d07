# COMPACT leaves deleted rows in a stored join whose partner has been both renamed and rewritten

**Scripts.** `job-compact-misses-renamed-rewritten-partner`

**Found by.** [A review of the fixes to jobs](job-review.md).

**How it showed.** After `SET PARTITIONED BY`, `RENAME TO`, DELETE and COMPACT of a stored join's partner, the deleted value was still on two workers' disks 30 s later. After either change alone it was erased.

**Cause.** `DeletedRowEraser` knows a partner by the name or the layout version that the join recorded, and both have changed.

**Fix.** A stale join is spared only if its partner is certainly another table, which is so if another table has the layout version that it recorded. If no table has, the join can never be read again,
and emptying it loses nothing. An identity for each table was the alternative, but would not have covered the joins that are stored already.

**Test.** `StoredJoinTest.thePartnersRowsAreErasedAlsoInATransactionOrUnderAnotherName` and `compactingAnotherTableSparesAJoinThatCanBecomeCurrentAgain`.

**Cost.** A COMPACT may empty such a join of other tables, and lists all tables if it meets one. No format changes.
