# Mending nights by rewinding and replaying

## The problem
`stowage run` judged each done job by rules over [receipts](night-receipts.md), and could only run a job again on the tables as they were now. So every append, MERGE or UPDATE needed a rule that said when this was safe,
each rule had gaps, and where none applied the night was stale. The receipts were searched in the job history, which took minutes for a large night.

**The invariant: after the exit code 0, the tables are what the present files make from the night's starting versions and its present inputs, with everybody else's writes kept.**

## The design
- **The record** (`catalog.nightrecord`, kept by `catalog.night`). The logged command that publishes a job also gives its step what it read and wrote. So a done job is always in the record, and no answer can be lost between the two.
  A run's number fences the runs before it, and cancels their jobs. The command reads a night by one call, whatever the job history holds.
- **A timeline for each name.** Each write has the state before and after it, and the *units* that it touched: subpartitions, the whole table, or its definition. A gap in the chain is somebody else's write.
- **The plan** (`MendPlanner`) compares the recorded timeline of each name with the one that the files ask for (`WantedTimeline`). `NameReplay` says which steps run again for that, and which units go back. This is repeated until no step is added.
- **The branch** (`NightBranch`) is the workspace of a transaction. It starts from the present table and takes writes out, so a unit that was empty or is replaced whole needs no history.
  Others' appends are carried over as files, or as rows once compaction has mixed them with the night's. COMMIT publishes it.
- **Batches** (`StepBatcher`). Steps that share a table which is put back are one transaction. Batches that depend on each other in a circle are merged. A first run publishes job by job, as before.
- **Later nights.** Their edits of a unit that is put back are replayed from the scripts in their records, on the inputs that they had.
- **`Staleness`** has the reasons for which a step cannot run, and `StaleAdvice` tries each way out before it names one.

## Replaying only on evidence
At first a replay took three things for granted: that a step gives the same rows again, that its inputs are still its own, and that time stands still. So it made any missing version anew, back to the first night of the series.
That erased [a dimension's history](bugs/night-late-correction-erases-history-of-dimension.md), gave [old rows new keys](bugs/night-replay-gives-earlier-night-new-keys.md), and [counted Monday twice](bugs/night-mend-replays-later-night-on-other-input.md). Now each of them rests on something recorded.

| What a replay needs | Where it comes from | If it is missing |
|---|---|---|
| The table as the night before left it | The history. A mend enters the versions between two nights there (`InterimVersions`). | Stale |
| The tables that a later night read | The states in its record (`ReplayedRead`) | Stale |
| Its files | Its listing. Newer files are passed over. | Stale |
| Its clock and its seed | `StepMoment` | For a record of cluster version 8, the start of its last job and a new seed |

These other ways were reasoned, and not built.

| Option | Why not |
|---|---|
| Only forbid earlier nights | Tuesday would be stale after every mend of Monday that replays its MERGE, since the version between them was never published. |
| Run an earlier night again if its inputs, clock and seed are the same | A backfill stays quadratic, and random values also depend on row ids, which a compaction changes. |
| Publish Monday first, and Tuesday's replay after it | Readers would see a table without Tuesday, for good if the replay fails. |
| Keep interim versions beside the history | Expiry, eviction, erasure and rights would each be written twice. |
| Let the command send the clock | Anybody could then set `now()` and look past a view that hides rows by the time. The coordinator takes it from the record of the user's own step, so she can at most go back to a time at which she ran a night. |
| Treat late rows as coming after the whole night | A night that deletes old rows of its source would never notice a late delivery. |

**Wrong guess: only the versions before a replayed edit are needed.** If Tuesday replaces the table, the mend publishes nothing under that name, but Tuesday's job may have read Monday's version. Three older tests showed that.
The history then gets the interim version, and the present one again after it.

**Wrong guess: a step's first clock is always the right one.** Within an hour, a tester showed that [clocks then fall](bugs/night-mend-runs-clock-backwards.md) along a night, and that [a watermark](bugs/night-watermark-loads-late-rows-twice.md) needs the present.
Finding watermarks by their words lost too, at 5dc68de71: a second tester got past it with views, functions and [other nights' marks](bugs/night-mended-rows-fall-behind-others-watermark.md). So clocks go back only where a later night is replayed.
`Watermarks` still goes by words to tell which kept step must run with a reader. A third tester found that it and `LateRows` still lose rows that 8d2475ac8 kept; [the known issues](../README.md#known-issues) have those cases. The coordinator should record which steps have read the clock.

`ReplayedNightsFuzzTest` runs single nights of a series again in any order, while they share a delivery table or file, others append, and history ends. Of 186 such runs on 30 seeds, 131 were mended and 55 were stale, and none left a wrong row.
One of the stale ones had no need to be: the branch's copy had a stranger's later rows in another subpartition, so it was not kept. Those are now taken out of the interim version. Of 494 runs on 80 seeds after that, 153 were stale, and none named a lost version unless that history had been ended.

## Options
These were reasoned, and not built.

| Option | Why not |
|---|---|
| RESTORE each table to the night's start | It needs history also for a first load, takes others' rows out, and rewrites subpartitions that the night never touched. |
| Keep every intermediate version of a transaction | Within one night, running its steps again costs less than holding their files. |
| Carry others' writes only as rows | A mend would rewrite what it can keep by reference. |
| Treat others' edits as if they had come before the night | Their UPDATE saw the night's rows, and nobody knows what it would have done without them. |
| Let a new run adopt an earlier run's jobs | They may have read [a source that has since been corrected](bugs/night-mend-adopts-running-job-of-old-source.md). |

## Evidence
The three fuzzers of nights compare the tables with one session that runs the final files. Two of them also kill the command, cut its connections, compact tables and end their history (`NightFaults`), and accept no `stale` but for the four reasons.
They found that the replay of an earlier date read the exports of later ones, since only the mended night's exports had been loaded. And a command that was killed between its own COPY and the replay of a later date's left that date reading the wrong file.
Both were wrong answers. A third bug recorded the steps of a branch in the order of their ids, so a corrected COPY seemed newer than its reader, and the mend never ended.
A fourth, again a wrong answer, let a job read its own old output through a view that the night had made. Their seeds are among `DatedNightsFuzzTest.ONCE_FAILED`.

Twelve ordinary nights were each mended alone, after the next night, and after a stranger's append. All 36 ended as a first run on the corrected source does.

The two planners never ran side by side. The old one's tests were kept instead, and those that expected `stale` now expect the mended tables. No fuzzer of nights kills a coordinator's process.

### On new seeds
1,054 more nights ran on the builds of that day, with four or five rounds each. A round that fails by design has a late input.

| Fuzzer | Nights | With a stale round | Rounds done | Failed by design | Stale |
|---|---|---|---|---|---|
| `DatedNightsFuzzTest` | 515 | 93 | 1,733 | 127 | 200 |
| `MendedNightsFuzzTest` | 539 | 17 | 2,298 | 339 | 38 |

So 5% of the rounds are stale, and 10% of the nights have one. Of the 357 commands that reported a stale job, 204 named another's edit, 89 an input that was gone, 61 an expired version, one a write outside, and two both of the first.

**Four nights broke the invariant or could not be mended,** all in the second fuzzer: a REFRESH kept [its former query](bugs/night-refresh-keeps-former-query.md) or [missed a corrected file](bugs/night-refresh-misses-corrected-file.md),
and a renamed table was [not found](bugs/night-mend-loses-new-name-of-table.md) or [lost](bugs/night-mend-loses-renamed-table.md). [A second reading of the tests](changed-fault-tests.md#the-tests-of-nights) found two more wrong results, both with a RENAME.
All are fixed, but at one in 135 nights of that fuzzer the next is not far. Timelines by the ids of objects, in place of names, would remove the cause of four of the six.

### After those fixes
692 more nights make about 2,160 in all. The last 229 had the fixes below, but for a narrower rule for CASCADE, which none of them reached.

| Fuzzer | Nights | With a stale round | Rounds done | Failed by design | Stale |
|---|---|---|---|---|---|
| `DatedNightsFuzzTest` | 161 | 28 | 543 | 36 | 61 |
| `MendedNightsFuzzTest` | 531 | 19 | 2,264 | 351 | 40 |

Of the 137 commands that reported a stale job, 82 named another's edit, 41 an expired version, 6 an input that was gone, 5 both of the first, and 3 an edit and a write outside.
One night broke the invariant: [a replayed date read a later view](bugs/night-replayed-date-reads-later-view.md).

**About 120 nights written by hand found more than the fuzzers.** Each was mended after a correction of its source and of its statements, alone and in a series of two, and compared with one session.
They gave wrong rows with [a former view](bugs/night-former-view-hides-its-inputs.md), [a renamed source](bugs/night-renamed-source-unwatched-through-view-or-schema.md), [UNDROP](bugs/night-undrop-brings-uncorrected-rows-back.md) and [CASCADE](bugs/night-cascade-ignores-correction.md).
The fuzzers should learn those shapes, above all views that are older than the night. Clones, truncates, constraints and swaps were right.
A first fix ran a CASCADE again after any corrected view, and made a series with a work schema fail.

Stale without need: any mend of a table before its DROP and UNDROP. So is a night that reads a source and then alters it, once others have appended to that.

## A night of 9,000 jobs
`scripts/large-night` times it on a full job history. The figures here are from an untrained build at a load of 80 to 300 on 32 cores, so only the samples of the processor say much.

| The command's processor time, to find nothing to do | Before | After | Change |
|---|---|---|---|
| Cutting statements into tokens | 3.9 s | 1.3 s | Three times for each statement, where it was about ten |
| Collecting the heap with one thread | 2.2 s | 0.1 s | The parallel collector, which spends 2.1 s on other threads |
| Parsing queries | 3.2 s | 2.9 s | In parallel within a file too |
| The main thread | 8.2 s | 7.4 s | |
| All threads | 21 s | 20 s | Within the noise |
| Time taken, once each | 29 s | 22 s | |

**Wrong guess: the catalog is slow.** It spent 0.8 s on the timelines, and the coordinator 0.6 s in its session. Nothing grows with the job history, and no single cost is left.

For 2,000 jobs of two rows, the catalog's state machine took 4.6 ms for each job of a night, and 2.9 ms for one sent directly without a key. The coordinator took 17.4 against 15.5 ms.
That night ran at 0.45 of the direct rate, and at 0.6 without the 17 s before its first job. It was one pair, under a changing load.

## Open problems
- **None of the three goals for that night has been shown:** a start and a repeat within 5 s each, and 0.9 of the direct rate. With jobs of a few milliseconds, the start alone may cost that tenth.
  Next to try: keep each statement's names in the record under its digest, so that an unchanged one is not parsed, and send a job's settings, key and text in one round trip, where they take three.
- **The code is longer than it was.** `cli.night` fell from 7,809 lines to 6,423, but the catalog has 3,023 more in its two packages, and about 800 elsewhere. A search for dead and doubled code found 20 lines.
- Nothing is put back across another's RENAME, so such a correction is stale.
- A removed statement is undone only on request. [What a step is](step-identity.md) has the reasons.
- The steps of a batch run one after another, on one connection.
- If every date of a backfill edits the same unit and all are corrected, each date replays all later ones, which is quadratic.
- A mend replays only those jobs of later nights that edit what it puts back. Their other jobs wait until that night is run again, as the command then asks.
- The seed gives a row the same random values only while it has the same row id, so not once its table has been compacted or mended.
- No interim version is kept if the mend purges or erases a table, if the columns change after it, or if the mend adds rows to a subpartition that others have since written and that it has not put back. A mend of the next night may then be stale.
- A REPLACE SUBPARTITION that is replayed on a branch reports no count of rows.
