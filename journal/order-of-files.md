# The order of a night's files

## The problem
A job waits for a later file that loads its input. The graph added that wait to the edges of the order given, and dropped it wherever the two made a cycle. A cycle was taken for proof that the old rows were meant.
But most cycles came from a shared log, a GRANT or an IF NOT EXISTS. Four reproductions published yesterday's rows on a first run, with the exit code 0.

## The design
- **`EarlyReads` decides each wait by the rows alone.** The old rows are meant only if `RowLineage` finds that the new ones are made from them. The command then says so.
- **`JobSequence` sorts the jobs,** first with every conflict in the order given. Only if that has a cycle may appends, declarations and grants of different files change places. A cycle that is left refuses the night.
- **`JobDependencyGraph` derives the edges from that sequence,** in one pass, and knows nothing of waits. So a night always ends as some serial order would.

## Options
These were reasoned, and not built.

| Option | Why not |
|---|---|
| Refuse every cycle | A CREATE SCHEMA IF NOT EXISTS at the top of each file would end the ordering of files. |
| Turn whole files round | Two files may feed each other's later jobs, and a turn would change what their other statements read. |
| Always let appends change places | A night that was recorded in the order given would be mended for nothing, and keys could collide in another job. |
| Let any job after a failure be skipped | A file of independent queries would run one by one. |
| Take a reader's own TRUNCATE and INSERT for a replacement, and turn it | That is also how yesterday's rows are kept for a comparison, so the night is refused until `--order` says which. |

## What it costs
The graph of 9,000 chained jobs took 1.1 s of one thread in 360 files, and 1.0 to 1.2 s with a file for each job, shuffled or in reverse. With an IF NOT EXISTS and a line for the log in each job's transaction, in reverse, it took 2.4 s.
One file took 0.4 s, since nothing can wait there. These are single runs on a busy machine, and the former graph was not timed beside them.
