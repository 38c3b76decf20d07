# A message that set its isolation level read several moments

**Found by.** A model that tested clients and transactions.

**How it showed.** After SET TRANSACTION ISOLATION LEVEL REPEATABLE READ in one message, each query saw another count.

**Cause.** The moment was kept only within an explicit or implicit transaction, and that was chosen before the SET ran.

**Fix.** The moment lasts until the message's transaction ends, as settings and `now()` do. The rule that opened a transaction for it is gone.

**Test.** `RepeatableReadTest.aMessageThatSetsItsIsolationLevelReadsOneMoment`
