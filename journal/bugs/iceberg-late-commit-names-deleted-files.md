# A late commit named deleted files

**Scripts.** `iceberg-late-commit-names-deleted-files`

**Found by.** A model that tested external files.

**How it showed.** After 503 and then 401, the INSERT failed and deleted its files, and the first request then landed.

**Cause.** The library repeated the commit by itself, so the refusal was that of the second request. Its JDBC pool repeats too.

**Fix.** `SingleSendingClients` repeat no change that may have been carried out. The library refuses zero retries, so its HTTP transport is replaced by reflection. Every
test of a REST catalog fails if a new version breaks that.

**Test.** `IcebergWriteTest.aCommitThatMayStillLandIsNotRepeatedIntoARefusal`.
