# A redirected commit was confirmed and lost

**Scripts.** `iceberg-redirected-commit-confirmed-but-lost`

**Found by.** A model that tested connectors.

**How it showed.** Behind a proxy that answers 301 or 302, an INSERT succeeded and added no rows.

**Cause.** The HTTP client followed with a GET, which loads the table, and that answer has the form of a commit's.

**Fix.** A request that changes something follows only 307 and 308, which keep its method and body. 301 and 302 are refusals.

**Test.** `IcebergWriteTest.aRefusedCommitEndsItsJob`.
