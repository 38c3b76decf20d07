# Cutting large tasks into splits

[Splits](splits.md) says why a stage needs more tasks than cores. This entry says how the task planner makes them.

## Where a join in place is cut
| | Verdict |
|---|---|
| The coordinator interpolates between the table's least and greatest key | It needs no reading, but serves neither text nor uneven keys. |
| The catalog keeps quantiles of each file | It would multiply what the catalog holds for a file, and old files have none. |
| **Each task reads its two bounds from the largest file** | Chosen. Split i of n takes the key at i/n of that file's rows. All copies are alike, so a repeat on any holder reads the same rows, and only i and n need recording. |

The bounds become a condition of each scan, so pages outside them are skipped as for any filter. `SortKeySplitter` follows the key through the stage, and cuts only if every join, aggregate and window has it among its keys.
It treats an operator that it does not know as one that cannot be cut. An outer join's padded columns no longer count as the key, since their NULLs arise in every split.

## Where an exchange meets a table
Received rows are not in the table's order, so a range of keys would have to fetch them all once for each split. These tasks are cut by narrower intervals of hashes instead. Each row then still moves once,
but the table's files are read once for each split. The planner allows six stored values to be read again for each received row, which gives four splits for two sides of equal length and two columns.
That limit is a guess at a tenth more work, and has not been measured.

## What limits the number
- A task is cut only from 8 million rows, into splits of 2 million. So the night at scale 10 on 32 cores should run as before. Rows stand in for seconds, because a stage's speed is not known before it runs.
- Each split of a write makes its own files, so it must be expected to write 128 MB. A large join that writes little is therefore not cut. Appending consecutive splits to one file would allow that, and is not built.
- Each split of a partial aggregate sends its groups again. That may add one row for each 1,024 that are read.

`SplitsTest` compares splits with whole tasks. The layout fuzzers lower the size of a split to 12 or 80 rows in two runs of three.
