# Results that nobody read filled the coordinator's heap

**Scripts.** `limits-unread-catalog-results`

**Found by.** The review before the fixes began.

**How it showed.** About 50 sessions, each with an unread result of 19 MB, killed a coordinator of 1 GB.

**Cause.** A result that the pool had refused was closed, but its session still reached it through its latest statement. Rows of system tables and of
constant queries were not charged at all, and the latter had no limit on their sum.

**Fix.** A statement that has ended, and a result that is closed, let go of their rows. Rows in the coordinator's memory are charged while they are
open, and a constant query that computes more than 8 MB of text is left to the workers.

**Test.** `HostileClientTest.aSessionKeepsNeitherTheTextNorTheRowsOfAStatementThatHasEnded` and
`ClientMemoryTest.resultsInTheCoordinatorsMemoryCount`.
