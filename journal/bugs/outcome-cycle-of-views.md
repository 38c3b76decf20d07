# Two sessions could commit a cycle of views

**Scripts.** None; it was a lead.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** Each replaced one view by a query of the other, and then neither could be read.

**Cause.** Only CREATE VIEW looked for a cycle, among the views that its session saw.

**Fix.** COMMIT looks again, and fails with 40001. This holds from cluster version 5.

**Test.** `ViewRacesTest.twoSessionsCannotCommitACycle`.
