# Seeing what a job does

`system.jobs` was all zeros until a job had ended, a queued job gave no reason, and the only way to see a plan was to run the job again under EXPLAIN ANALYZE,
which had no times. An operator needs the plan of the job that is slow now. So every job has to be measured, and that must not slow the night.
[docs/explain.md](../docs/explain.md) describes the result.

## Timing every operator, always
Tasks already counted each operator's rows in a wrapper around `next()`. The wrapper now also reads the clock on the way in and out, and charges the interval, and any
spilled bytes, to the innermost operator. The other options were only reasoned about.

| Option | Why not, or why |
|---|---|
| Time only under EXPLAIN ANALYZE | The slow job has to be run again, and may then not be slow. |
| The thread's processor time | It is a system call for each batch, and hides waiting for the disk. |
| Sample the running operator every few milliseconds | It needs a thread, and most operators of the night run for less than one interval in a task. |
| **Elapsed time, twice for each batch** | See below. On an overloaded machine it includes time in which the thread had no core. |

We sampled two of four workers and the coordinator with Flight Recorder every 5 ms, during 600 freight jobs at scale 1, on a busy machine.

| Process | Samples | Of which in the new code | |
|---|---|---|---|
| Two workers | 9,950 | 24 in `OperatorTimer`, and 4 in collecting the heartbeat | 0.3% |
| The coordinator | 4,920 | 82 in describing and compressing plans, and 13 in following progress | 1.9% |

The sampler may miss time inside the clock call itself, so the first figure may be too low. A comparison of whole nights on that machine would have been lost in its noise.

## Plans stay in the coordinator's memory
The plans of 1,436 freight jobs averaged 6.7 KB as JSON, and 1.3 KB deflated.

| Option | Why not, or why (reasoned) |
|---|---|
| In the job's record in the catalog | It survives restarts, but every byte goes through the Raft log, into snapshots and into each member's heap, for something that is hardly ever read. |
| As Java objects until somebody asks | No work for unread plans, but a plan holds its tables' statistics and any VALUES, so its size is unknown and cannot be bounded. |
| Files on the coordinator's disk | They survive a restart, but need clean-up and a stored format with versions. Coordinators have kept nothing so far. |
| **Deflated JSON in 32 MB of the heap** | That is about 23,000 such plans, or over two nights. Any coordinator asks the job's owner for it. A restart loses them. |

A job only hands its plan over. A background task writes the JSON, for at most a tenth of one core, and plans that it cannot keep up with are dropped. So a flood of trivial jobs loses
plans and not throughput.

The right to read all jobs does not extend to their plans. An executed plan shows the key ranges that were pushed into scans, and those are values from the tables.

## Progress comes from heartbeats
Our first design counted finished task reports. But a worker answers once for all its tasks of a stage, so a job of one stage would have stood at 0% until its end. Heartbeats now
list the computed tasks and scanned rows of up to 32 running stages. Asking the workers only while somebody looks would cost a call to each of 600 workers for every poll.

`shuffled_bytes` could grow with each task, but `naive_bytes` is known only when a stage ends. A running job would then seem to break the byte bound, so both grow together, by stage.

`percent_done` weighs all stages alike. Weighing them by estimated cost would be smoother when the estimates are right, and progress matters most when they are not.

A query of `system.jobs` asks each coordinator at most once, only if it reads such a column of an unfinished job, and waits one second for it. A job that its coordinator no longer
knows is read from the catalog again. Otherwise its figures would fall to zero in the moment between its end and the answer.

## Drawing the plan
We wanted dagre, which lays out any acyclic graph, but could not get it as a WebJar. A plan is a tree apart from shared outputs, so D3's tree layout does: a shared output is drawn under its
first reader. Operators are HTML elements and not SVG text, so their notes wrap, and the rule that no string becomes HTML still holds. The first screenshots had cards of a fixed 400 pixels, and a plan
of eight operators did not fit on two screens. Cards now take the width that is free.

## The shell's progress bar
PostgreSQL's protocol does not tell a client its job's id. Notices could carry progress, but psql and every driver would print them. So the shell opens a second connection after a second, and follows
its user's newest unfinished job with the same text. Two identical statements of one user may therefore show the same bar.
