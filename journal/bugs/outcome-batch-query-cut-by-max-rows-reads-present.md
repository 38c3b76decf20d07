# A batch's query that was read in part read the present in its repeat

**Found by.** A model that read the fixes of keys.

**How it showed.** With JDBC's `setMaxRows` and a result of over 1 MB, a resumed batch saw the rows of its own later parts. A smaller result was kept, and was right.

**Cause.** A result that is neither kept nor read to its end frees its key, so that its client can ask again. But the batch had gone on by the rows that it had.

**Fix.** In a batch it fails under its key with 0A000. Like any failed query there, it runs again unless a later part has run.

**Test.** `ResentBatchTest.aQueryThatSetMaxRowsCutsDoesNotReadThePresent`.

**Cost.** Such a batch cannot be resumed past that query. With a LIMIT it can.
