# A batch of a long statement filled the coordinator

**Found by.** A model that tested clients and transactions.

**How it showed.** 30,000 executions of a write with thousands of constants ended the coordinator.

**Cause.** Each constant had a list with room for every execution.

**Fix.** A group is cut before those lists are made, where they would have over 262,144 entries.

**Test.** `GatheredWritesTest.aLongStatementIsGatheredInShorterGroups`
