# Ended jobs of the HTTP API kept their statements

**Scripts.** `limits-ended-http-jobs-fill-heap`

**Found by.** The review before the fixes began.

**How it showed.** About 1,600 statements of 250 KB, one after another, killed a coordinator of 1 GB.

**Cause.** An ended job keeps its session for its id, and the session reached the whole text through its latest statement's cancellation.

**Fix.** A statement that ends keeps only its job's id (`StatementCancellation.forgetStatement`).

**Test.** `HostileClientTest.aSessionKeepsNeitherTheTextNorTheRowsOfAStatementThatHasEnded`.
