# One HTTP connection that never read killed the coordinator

**Scripts.** `limits-http-unread-replies`

**Found by.** The review before the fixes began.

**How it showed.** Repeated requests with an unknown Expect header filled the heap with unsent replies, without a login.

**Cause.** Netty's aggregator answers such requests by itself, before the handler that refuses pipelined requests.

**Fix.** `HttpMemoryGuard` stands before the aggregator, and closes a connection that sends a request while its earlier answers are unread.

**Test.** `HttpJobApiTest.aClientThatAsksWithoutReadingIsDisconnected`.
