# One broken link failed every write with a full exchange

**Scripts.** `job-one-broken-link-fails-writes`

**Found by.** The review before the fixes began.

**How it showed.** With the link between two of three workers cut, each end had the other given up, and the job failed with 53000 in every attempt.

**Cause.** A failed fetch was held against the holder alone, which was then lost for all readers and as a source of files.

**Fix.** An attempt records the pair (`BrokenLinks`). `TaskRouter` has a third worker fetch the output, by the same kind of task as a relay, and the reader uses
that copy. A holder is given up only if three such workers fail too, if no worker reaches it, or if a task has no other way to run. A launch that found a broken
link does not count against the task's eight. We chose this over moving the reader, because where one link in fifty is broken, four of five workers among 80
have one. We chose it over computing the output again, because that needs a second copy of the input and a task that repeats its rows.

**Test.** `BrokenLinksTest`. `TaskRecoveryTest.aSecondRunThatGivesOtherRowsEndsTheAttempt` used one failed fetch to lose a worker. It now kills that worker, and
checks the same.
On 12 worker processes with 10 of their 66 pairs cut both ways, 30 mixed jobs were all right. The run on 80 workers has not been made yet.

**Cost.** A whole output is forwarded, although the reader may need a small part, and counts as `retry_bytes`. The ends of one broken link are no longer left
out of later jobs, so a job can wait six seconds for a link that its worker has not tried in the last 36. No format changed.
