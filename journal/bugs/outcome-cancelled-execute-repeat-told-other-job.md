# A keyed EXECUTE that was cancelled early was told that its repeat is another job

**Scripts.** `outcome-cancelled-execute-repeat-told-other-job`

**Found by.** A tester of keys and transactions.

**How it showed.** `EXECUTE p(1)` was cancelled while its arguments were evaluated. Sent again under its key it got 22023, "a different statement", and `system.jobs` showed a COMMIT that nobody had sent.

**Cause.** The arguments are evaluated before the statement takes its key. An error that belongs to no statement is recorded as that of an empty transaction.

**Fix.** The arguments are evaluated and converted on behalf of the prepared statement, and their errors are recorded under its text, as those of its description are.

**Test.** `KeyedBatchTest.anErrorInTheArgumentsOfAnExecuteIsTheOutcomeOfItsStatement`, where a division by zero stands in for the cancel.

**Cost.** Such an error is a failed job in `system.jobs` without a key too.
