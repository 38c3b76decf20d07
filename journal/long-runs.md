# The long runs on the fixed code

Every run is listed, also those that failed or were cut short. All shared a machine of 32 cores at loads of 60 to 110, and the last ones of up to 200.
[The promise check](promise-check.md), [the cut links](earlier-runs-at-scale.md#eighty-workers-with-cut-links) and [the costs](cost-of-fixes.md) have their own pages.

| Run | Commit | Result |
|---|---|---|
| `scripts/simulate 100000 10000` | be4e31f9 | **6 seeds failed**, with two outcomes for one key. The one that could be repeated showed [a bug of COMPACT](bugs/outcome-compact-fails-after-its-key.md), which is fixed. |
| The same | 0425153e | Stopped for want of time after 4,826 seeds, which all passed. A seed [takes another course now](bugs/test-simulation-not-repeatable.md). |
| `bench faults --seed 2` | 3c88b055 | Kept every promise: 31,046 jobs under 201 faults of 17 kinds |
| `bench hostile --episodes 132 --seed 7 --time-cancels` | 3c88b055 | No problem: 478 hostile statements beside 960 right jobs |
| `scripts/planted-bugs` | be4e31f9 | **26 of 29 caught.** Two races on real clusters were missed, and [now have checks that provoke them](fault-testing.md#planted-bugs). `simulation-begin-ignores-layout-version` was missed by 100 seeds; 400 caught it at 3c88b055, but that was judged less strict, and it [now has a test that provokes its race](testing-second-layouts.md#can-it-fail). |
| `scripts/fuzz-sql 3000 30000 8`, at a low priority | d4b1a58a | Stopped for want of time, and **would have failed**: of the first 20,000 queries, 5 took over 3 s of wall time to plan. The load may explain that, but they were not examined. No answer was wrong. |
| `scripts/fuzz-sql 3000 2000 2` and `3045 300 1`, to examine three of those five | 1bc94d07 | The longest planning took 1.1 s, so those three were slow for want of a processor. The other two were not printed. |
| `scripts/simulate 200000 6000` | 1bc94d07 | All passed |
| `scripts/fuzz 1000 20000`, `fuzz-second-layouts 1000 4000`, `fuzz-stored-joins 1000 4000` and `fuzz-ordered-tables 1000 1000` | b69750eb | All passed |
| `scripts/fuzz-sql 5000 30000 4` | b69750eb | Passed. The longest planning took 2.4 s. |
| `bench faults --seed 11 --upgrade-from` 9b87dbd5, `--faults 60 --jobs 1500` | 41dac5cf | **Failed.** Every promise about data held for 19,101 jobs under 97 faults and steps, but [one refusal was not seen](bugs/test-late-rollback-meets-new-snapshot.md). |
| The same, to examine that | 3cd12ced | Kept every promise: 18,799 jobs, 97 faults and steps |
| `bench faults --seed 12`, `scripts/simulate 300000 3000`, `scripts/fuzz-sql 7000 20000` and `scripts/planted-bugs` | 41dac5cf | Cut short when their machine was shut down. Until then 1,738 seeds had passed and about ten bugs had been caught; the other results were lost. |
| `scripts/simulate 400000 3000` | a2d21993 | All passed |
| `scripts/planted-bugs` | a2d21993 | All 29 caught, those for real clusters too |
| The four layout fuzzers, as above | 197d762a | All passed |
| `bench hostile --episodes 132 --seed 7 --time-cancels` | 4c63b358 | **Failed.** [A small request of the night was refused](bugs/limits-small-result-refused-beside-large-statements.md). |
| The same with `--verbose` and without timing the cancels, to examine that | 4c63b358 | It did not show again, so the cause was read from the code |
| The first of these two, after the fix | 4fd7c7e2 | No problem: 478 hostile statements beside 880 right jobs |
| `scripts/simulate 100000 10000` | f24949ec | All passed |
| `bench faults --seed 2` | f24949ec | Kept every promise: 37,254 jobs under 201 faults of 17 kinds |
| `scripts/fuzz-sql 10000 100000 7` | f24949ec | **Failed its own check**, since 12 queries took 3 to 6 s of wall time to plan. Of the 99,347 that were judged, none had a wrong answer or a false error. |
| `scripts/fuzz-sql 10344 300 1`, to examine the three of those that were printed | f24949ec | The longest planning took 1.3 s, so those were slow for want of a processor. The other nine were not examined. |
| `bench faults --seed 13 --upgrade-from` 9b87dbd5, `--faults 60 --jobs 1500` | 5b21e620 | Kept every promise: 26,331 jobs, 97 faults and steps |
| `./stowage demo`, in a fresh clone | 5b21e620 | All 80 answers right |

None of these ran on the very last commit. After f24949ec came small fixes of the gateway's memory and login, of overlapping URLs, of floats as parameters, of `pg_temp` in a path, and of `stowage run`.
None touches the optimizer or the catalog. The tests and two seeds of the promise check ran after them all.

## The byte bound, and hostile uses of the newer features
Both fuzzers compare with a real run under `planner = naive`: `fuzz` for every job of the default planner, and `fuzz-patches` for each that was patched or planned again.
`bench hostile` had reached no JSON, array, recursion, function, constraint or kept version, and got a kind of episode for each. Loads were 70 to 160.

| Run | Code | Result |
|---|---|---|
| `scripts/fuzz 910000 5000` | 00b20f13c | All passed, in 29,429 runs |
| `scripts/fuzz-patches 920000 105` | 00b20f13c | All 5,040 cases passed. 1,130 were patches, and 1,581 were compared with a naive run. |
| 1,000 jobs of `fuzz` from seed 930000 | With the fixes of [the leads](bugs/plan-leads-of-d6fb2cd8.md), before the exemption came back | All passed |
| `bench hostile --first 15 --episodes 111 --seed 41`, 10 minutes | 00b20f13c | **Failed.** [Ended sorts filled the heap](bugs/engine-ended-sorts-fill-heap.md), which is fixed. Three duplicate keys were wrongly counted as problems. |
| The same with 252 episodes, 22 minutes | With most of those fixes | **Failed its own check**, as below. No node died, and all 5,880 jobs of the night were right, beside 4,681 hostile statements. |

- One worker ran out of memory twice within ten seconds, while rows were spilled and merged, and survived. [That is fixed](bugs/engine-copy-of-long-rows-fills-heap.md).
- One COPY TO STDOUT got 53000 for want of 24 MB, beside other statements of its user. The check does not allow that.
- The cluster was "still busy" afterwards. The benchmark's process had been paused for a minute just then, to measure the nodes, which spoils that check.

The run of 252 episodes was made twice more, at loads of 70 to 120. With part of that fix, a worker ran out of memory again. With all of it, for 23 minutes, none did, no node died, and all 5,760 jobs of the night were right.
**It still failed its own check**, by the same 53000 for a COPY TO STDOUT. That is the [stated limit of one user's memory](../docs/security.md#limits-on-clients), which the run's clients share. The check was left as it is.

In the first run of 252, 45 s after the last episode, each node had about as many threads as at the start, and the workers' live heaps were no larger. The coordinator's had grown from 37 to 51 MB.
The catalog members' had grown from under 26 MB to between 106 and 177, and each worker's folder from 3 MB to 1.6 GB. The run leaves tables, their history and its jobs' records behind,
which may explain both. **So it is not shown that the catalog's memory and the disks come back.** The night runs as the same user as the hostile statements.

## Publishing, with a fault at each step
`scripts/publishing-faults kill|pause disk|s3proxy WRITE` ran once in each of its 16 combinations at 10e25ce1, at loads of 60 to 100. Each took one to seven minutes, and every job was held at its step.

| Store | Write | Steps | Checks that held after a kill | After a pause |
|---|---|---|---|---|
| File system | `file` | 16 | 48 of 48 | 64 of 64 |
| File system | `folder` | 50 | 150 of 150 | 200 of 200 |
| File system | `append` | 36 | 108 of 108 | 144 of 144 |
| File system | `create` | 50 | 150 of 150 | 200 of 200 |
| Real S3 server | `file` | 18 | 54 of 54 | 72 of 72 |
| Real S3 server | `folder` | 48 | 144 of 144 | 192 of 192 |
| Real S3 server | `append` | 64 | 192 of 192 | 256 of 256 |
| Real S3 server | `create` | 64 | 192 of 192 | 256 of 256 |

Eight of these also ran at 3cd12ced, and all their checks held: the four of a folder, both pauses of a CREATE, and in S3 the kill of a CREATE and the pause of an append. No run failed or was cut short.
In both runs that paused a folder in a file system, the script could not parse four reports of calls, whose paths had a space, and let those calls through uncounted.
[Earlier runs](bugs/external-last-review.md#faults-at-each-step) covered only some combinations.

## The SQL fuzzer, after needless subplans were skipped
`scripts/fuzz-sql` ran 50,000 queries from seed 8400000, at the lowest priority and at loads of 60 to 120. No answer was wrong, and none of Stowage's statements timed out. Each run still ended as FAILED, for its slow plans.

| Seeds from | Judged | Right | Internal errors | Planned in over 3 s of the clock |
|---|---|---|---|---|
| 8400000 | 24,804 | 24,779 | 1, [then fixed](bugs/plan-takeover-cuts-out-join-without-its-order.md) | 24 |
| 8400250, after that fix | 15,872 | 15,854 | 0 | 18 |
| 8400410, likewise | 8,941 | 8,935 | 0 | 6 |

The longest planning took 16.9 s. The slow plans were not repeated on an idle machine.
