# One broken link failed every large COPY

**Scripts.** `job-copy-fails-on-one-broken-link`

**Found by.** The review before the fixes began.

**How it showed.** A COPY of 25 MB into a partitioned table failed with 53000 while two of six workers could not reach each other.

**Cause.** Each chunk has one holder, which was given up as soon as one reader reported it. Every attempt dealt the chunks to all workers again.

**Fix.** The holder is [no longer given up](job-one-broken-link-fails-writes.md) for one link. If it is lost all the same, the next attempt loads the chunks
again, and `CopyInputLoader` leaves out the workers on `UnreachableWorkerList`.

**Test.** The script stays in `scripts/bugs`. `BrokenLinksTest` covers the routing.
