# A table states its goals, and maintenance meets them

## The problem
Erasure was a statement that had to be repeated. `DeletedRowEraser` sent `ALTER TABLE t COMPACT` again until no file had deleted rows, and `TransactionWrites` remembered the
statement through renames and sent it once more after COMMIT, swallowing its error. Three things went wrong, all because the wish lived in a session:

- DROP COLUMN and then COMPACT left the values in all three copies. A partition with one file and no deleted rows had nothing to merge.
- [Another session's COMMIT](bugs/outcome-commit-undoes-erasure-and-layout.md) put the erased files back.
- A job that another coordinator took over did only as much as one job can.

## The options
All were reasoned, and none was timed: erasure is not on the night's path.

| How the catalog knows what is due | Why not |
|---|---|
| The set of due files | A transaction's copy has other files than the table, so the set says nothing about it. |
| A version alone: older files with deleted rows are due | Most tables are compacted once after loading. Each later DELETE of one row would then rewrite a whole old file. |
| Any file of an altered table that is older than its layout version | It needs no new state, but ADD COLUMN and then COMPACT would rewrite the whole table. Only tables of older releases, which recorded no drop, are judged so. |
| **A version, the version of the last DROP COLUMN, and a flag that falls when no file is due** | Chosen. |

A file's id holds its attempt, and attempts and versions come from one sequence, so no file needs a mark. A stored join records the data versions that it was built from, so
the same number says whether it holds erased rows. COMMIT takes the higher version of the copy and the table, and raises the flag again.

There is no new kind of job. A minor compaction rewrites due files whatever their size, and the catalog lists their tables with the fragmented ones.

The statement could wait for the background loop. But that loop is throttled while users' jobs run, and pauses three seconds before each table. So the statement asks the
catalog for the same list, and runs those jobs itself (`GoalAwaiter`). If it dies, the loop finishes.

## A wrong guess
A COMPACT that finds nothing to rewrite seemed to need no commit. But a background compaction may have replaced the file while an open transaction still has it. The goal is
therefore recorded even then (`ErasureTest.aCompactThatFindsNothingToDoStillReachesAnOpenTransaction`).

## What it does not cover
The catalog's statistics may keep a deleted row's value as a column's least, greatest or most frequent one, and range bounds are keys of rows. Retention and the wanted number
of partitions belong in `TableGoals` too.
