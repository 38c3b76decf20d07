# COMPACT failed if a stored join was dropped meanwhile

**Scripts.** None; the review of the fixes found it.

**Found by.** [A review of the fixes to jobs](job-review.md).

**How it showed.** Beside a client that added and dropped a stored join, 8 of 501 COMPACTs of its partner failed with 42704, after their work had been published.

**Cause.** `DeletedRowEraser` listed the stale joins, and then had each emptied. The system drops its own stale joins at just such a time.

**Fix.** A join that is gone needs no emptying. The list is also read in pages now, as a large catalog requires.

**Test.** `StoredJoinTest.compactingThePartnerSucceedsIfTheJoinIsDroppedMeanwhile`.
