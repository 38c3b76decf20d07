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
- **Later nights.** Their edits of a unit that is put back are replayed from the scripts in their records.
- **`Staleness`** has the four reasons for which a step cannot run.

## Options
These were reasoned, and not built.

| Option | Why not |
|---|---|
| RESTORE each table to the night's start | It needs history also for a first load, takes others' rows out, and rewrites subpartitions that the night never touched. |
| Keep every intermediate version of a transaction | Running its steps again costs less than holding their files for 35 days. |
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

## Open problems
- A night of 9,000 jobs should start, and find nothing to do, within 5 s. That has not been shown. With a load of 130 on 32 cores and an untrained build, its first job ended after 16 s, and a repeat took 33 to 43 s, of which the command's CPU had 11 s.
  A third of that was parsing. Files are now parsed in parallel, which has not been timed.
- What a removed statement wrote stays, unless a new one writes the same table. That falls short of the invariant on purpose: a wrong `--param` or search path must not empty another table.
- The steps of a batch run one after another, on one connection.
- If every date of a backfill edits the same unit and all are corrected, each date replays all later ones, which is quadratic.
- A mend replays only those jobs of later nights that edit what it puts back. Their other jobs wait until that night is run again.
- A REPLACE SUBPARTITION that is replayed on a branch reports no count of rows.
