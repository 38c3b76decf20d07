# Unfinished HTTP requests used up the coordinator's network buffers

**Scripts.** `limits-http-chunks-hold-memory`

**Found by.** The review before the fixes began.

**How it showed.** 250 connections with 1,000 chunks of one byte each held a gigabyte, and other users' queries failed with 58030.

**Cause.** The aggregator counted each chunk's content, and kept the whole buffer in which it had arrived.

**Fix.** `HttpMemoryGuard` copies each piece of a body out of its buffer.

**Test.** `HttpMemoryGuardTest`.

**Cost.** One more copy of a body of at most 256 KB.
