# COMPACT left deleted rows in a stored join, within a transaction or after a rename

**Scripts.** None; the review of the fixes found it.

**Found by.** [A review of the fixes to jobs](job-review.md).

**How it showed.** After `BEGIN; DELETE FROM p ...; ALTER TABLE p COMPACT; COMMIT`, a stored join with `p` as its partner kept its files. So it did if `p` had been renamed.

**Cause.** The join is emptied by a job of the system, for which it is not stale until the COMMIT. And a join knows its partner by the name that it had.

**Fix.** A transaction runs its COMPACTs again once it has been published. A partner is also recognized by its layout version.

**Test.** `StoredJoinTest.thePartnersRowsAreErasedAlsoInATransactionOrUnderAnotherName` and `anErasureThatIsRolledBackLeavesTheJoin`.

**Cost.** Such a COMMIT takes a further job. If that fails, only `system.jobs` says so, since an error of COMMIT would mean that nothing was published.
