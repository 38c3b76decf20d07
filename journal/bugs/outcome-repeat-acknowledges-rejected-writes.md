# A repeat acknowledged writes that had been rejected

**Scripts.** `outcome-repeat-acknowledges-rejected-writes`

**Found by.** A model that tested clients.

**How it showed.** Of 30 bad rows under savepoints, 14 succeeded in the repeat.

**Cause.** Errors beyond the sixteenth were dropped.

**Fix.** They are kept under one general error for each SQLSTATE.

**Test.** `KeptRepliesTest.everyRejectedWriteIsRejectedAgain`
