# A replica that could not be opened counted as good

**Scripts.** `replica-unopenable-file-counts-as-copy`

**Found by.** The review before the fixes began.

**How it showed.** It was never replaced, and neither was other damage on the same worker.

**Cause.** A failed open was an ordinary I/O error, which failed the scrubber's whole batch.

**Fix.** `LocalDataFileStore` reports it as damage, like a failed read, unless the process has run out of descriptors or memory.

**Test.** `LocalDataFileStoreTest.aFileThatCannotBeOpenedIsDamaged`.
