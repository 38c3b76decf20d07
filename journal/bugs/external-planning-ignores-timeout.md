# Planning that waited for a silent store could not be cancelled

**Scripts.** `external-planning-ignores-timeout`

**Found by.** The review before the fixes began.

**How it showed.** A statement with a timeout of one second ran for minutes.

**Cause.** Planning only polls for cancellation, and was blocked in a socket.

**Fix.** `CancellableIo` does that I/O on a thread that the job abandons.

**Test.** `ReadParquetTest.aCancellationEndsTheWaitForASilentStoreOrCatalog`
