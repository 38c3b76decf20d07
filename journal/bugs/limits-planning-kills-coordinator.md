# A large view, or many large statements at once, filled the coordinator's heap

**Scripts.** `limits-planning-kills-coordinator`

**Found by.** The review before the fixes began.

**How it showed.** A view of 900 KB that one statement named 1,500 times killed a coordinator of 1 GB, and so did 100 sessions that each sent a list
of 95,000 numbers.

**Cause.** Each use of a view was parsed anew outside all limits, and only the characters of a statement were charged to the sessions' pool.

**Fix.** The views of one statement may take as much as its longest text. Parsing, binding, optimizing and listing the catalog report their size to
`PlanningMemory`, and the gateway charges what is beyond a megabyte to the user's share of the pool. A statement that finds no room waits up to 30 s
for others to end. The largest is charged three eighths of the pool, so that it still gets in alone. Prepared statements count by their words.

**Test.** `HostileClientTest.theViewsOfAStatementAreLimitedAndCharged`, and in `ClientMemoryTest`
`statementsCountByTheirWordsAndTheLargestStillGetsInAlone` and `aLargeStatementWaitsForAnotherToEnd`.

**Cost.** A text of more than 2,000 characters is cut into words twice. Large statements take turns, and a user can keep fewer prepared statements.
