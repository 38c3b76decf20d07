# A cancelled COMPACT had ended the history all the same

**Scripts.** `store-cancelled-compact-ends-history`

**Found by.** A model that tested copies and repair.

**How it showed.** A COMPACT was answered with 57014, and the table could no longer be restored.

**Cause.** Its first job publishes the goal and ends the versions. Errors of its later jobs became 40003 only under a key.

**Fix.** They always do, except within a transaction that has no key, where nothing has been published.

**Test.** `HousekeepingFaultsTest.aCompactThatHasEndedHistoryGetsNoDefiniteError`

**Cost.** A COMPACT that lacks workers only in a later step now gets 40003 in place of 53000.
