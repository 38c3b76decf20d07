# A COPY with a ledger loaded nothing while old files were being deleted

**Found by.** A model that tested the feeds.

**How it showed.** It answered `COPY 0`, although a new file had lain in the folder all along.

**Cause.** A file that went during the listing gave 58P01, and every 58P01 was taken for a URL without files. So were a missing bucket and a link to nothing.

**Fix.** Only a listing that has succeeded and found nothing counts as empty (`NoFilesException`). The listings of ledgers and nights go on without an entry that has just gone.

**Test.** `ExternalFileListerTest`.
