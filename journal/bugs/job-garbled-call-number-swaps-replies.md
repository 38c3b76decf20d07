# One changed bit in a reply's header gave a query another job's rows, or made it hang

**Scripts.** None. It is what was left of [`job-garbled-reply-loses-rows`](job-garbled-reply-loses-rows.md), and [a review](storage-last-review.md) found it.

**Found by.** [A second review of the last fixes to storage](storage-last-review.md).

**How it showed.** Without TLS, the lowest bit of the call's number was flipped in 134 replies of workers, while 24 sessions ran queries. Three answers were wrong, two of them with the sum of another session's query.
75 statements waited until they were cancelled.

**Cause.** The checksum covers a message, but not the frame that says which call it answers. Calls were numbered 1, 2, 3, so a damaged number was often that of another call, and the call that was meant got no answer.

**Fix.** Calls are numbered by the multiples of a large odd number, so that a damaged one was never used, whichever way it was damaged. The client then closes the connection, and the work is tried again.
`RpcFrameReader` does the same if a frame's kind does not fit its subject, or its length not its pieces.

**Test.** `RpcClientConnectionTest.aReplyWithADamagedHeaderFailsItsCallAndAnswersNoOther` tries every value of each of those bytes. Without the fix the other call is answered, or the first waits or fails with XX000.

**Cost.** None. The format is the same, and older builds send back whatever number they are given. The name of a request's method, and the state and text of a failure, are still left to TCP and TLS.
