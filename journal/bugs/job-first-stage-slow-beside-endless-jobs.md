# A first stage got less than its share beside endless jobs (partly open)

**Found by.** It was left open by [the fix for later stages](limits-stages-wait-behind-endless-jobs.md).

**How it showed.** A first stage of over a second stood still for 20 s or more.

**Cause.** After one second of each core, it got only idle cores until an eviction freed a place for long jobs.

**Fix.** A first stage gets 4 s like any other, unless the places for short jobs are full. In simulation on one core, stages of up to 3 s then took at most 0.9 of what an equal share gives,
beside 4 or 5 endless jobs, and beside 8 or 20 that were a minute old. Stages of 5 and 10 s took up to 3.2 times as long.

**Still open.** Beside eight endless jobs that are only 5 s old, half a second took 13.7 times as long. They fill both kinds of place, and nothing tells a new stage from another endless one.
More places break the bound on memory, and a longer trial for each newcomer wasted 12% of the time under overload when it was tried. The remedy is to spill a task in place of discarding it.

**Test.** `CoreAllocatorTest.aFirstStageOfSomeSecondsGetsItsShareBesideEndlessJobs`. The script `job-first-stage-slow-beside-endless-jobs` is an expected failure.
