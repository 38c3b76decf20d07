# A view of a table that no job read ran again every time

**Found by.** A model that tested nights, and one that read the fuzzer's stories.

**How it showed.** Each run said that the table had changed, and so could turn Tuesday's view back to Monday's.

**Cause.** The receipts had only the table's columns, so its state was unknown, which passed for another table under its name.

**Fix.** `NightLedger` takes the state from that row.

**Test.** `NightInputsTest.aViewOfATableThatNoJobReadsStaysDone`
