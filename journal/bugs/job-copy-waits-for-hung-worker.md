# A COPY waited for ever for a worker whose cores were blocked

**Scripts.** `job-copy-waits-for-hung-worker`

**Found by.** [A review of the fixes to jobs](job-review.md), by reading.

**How it showed.** A hung disk had blocked the only core of one worker of three. A COPY of 25 MB was still running after 100 s.

**Cause.** `CopyInputLoader` waited for a chunk for as long as its worker sent heartbeats.

**Fix.** After a minute it gives that worker's chunks to the others, unless none is left.

**Test.** The script stays in `scripts/bugs`, because it needs a blocked thread.

**Cost.** A chunk that waits a minute for a busy worker is sent a second time.
