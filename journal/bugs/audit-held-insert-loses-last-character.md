# The audit cut the last character of a held INSERT

**Found by.** A model that checked the promises of the audit.

**How it showed.** `system.audit` had `VALUES (17, 1`.

**Cause.** The job of held rows is marked as abridged, so that no other coordinator runs it, and only cutting its text could mark it.

**Fix.** `JobSubmission.markedAbridged` marks it whole.

**Test.** `HeldRowsTest.theAuditHasTheWholeTextOfAHeldInsert`
