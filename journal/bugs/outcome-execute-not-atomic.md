# A message that wrote by EXECUTE was not one transaction

**Scripts.** `outcome-execute-not-atomic`

**Found by.** The review before the fixes began.

**How it showed.** `EXECUTE put(1); EXECUTE put(NULL)` left the first row.

**Cause.** `ImplicitTransactionRule` did not know what an EXECUTE names.

**Fix.** It counts every EXECUTE as a write. A workspace is opened only if one is.

**Test.** `SqlClientsTest.whatIsSentTogetherIsOneTransactionUnderOneKey`.
