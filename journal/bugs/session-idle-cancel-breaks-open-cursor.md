# A cancel request to an idle session ended its cursor

**Found by.** A model that reviewed sessions and job keys.

**How it showed.** The next FETCH failed with 57014.

**Cause.** The latest statement stayed the one to cancel after it had answered.

**Fix.** Once the client has its answers, there is nothing to cancel until a statement starts or is resumed.

**Test.** `StatementBoundariesTest.aCancelRequestToAnIdleSessionLeavesItsCursorOpen`
