# A single statement became a transaction if a Flush or a Close stood before its Sync

**Scripts.** None; the review of these fixes found it.

**Found by.** [A review of the fixes to outcomes](outcome-review.md).

**How it showed.** Read from the code: it was then not run again after a conflict, and did not go on without its client. Some drivers send a Flush after every message.

**Cause.** The gateway's look-ahead took anything but a Sync for a further statement.

**Fix.** It passes over Flush and Close.

**Test.** `PostgresWireProtocolTest.aSingleWriteIsAJobByItselfThoughItsPortalIsClosedOrFlushedBeforeTheSync`.

**Cost.** The first write of a pipeline whose client flushes and waits starts 0.1 s later.
