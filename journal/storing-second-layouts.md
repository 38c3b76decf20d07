# Storing second layouts

## The problem
In the freight night, 56% of the exchanged bytes were the same base tables, moved on the same keys in every round. A second layout keeps
those columns under the key that jobs want. This entry is about keeping such a layout true while its table changes and machines fail.
It must never give a wrong row, never make a job wait, and never make one fail.

## How a layout follows its table
| Option | Why not, or why |
|---|---|
| Every INSERT also writes the layouts | An INSERT would move more than its naive plan, and would fail when a layout cannot be written. |
| Any INSERT makes the layout unusable until it is refreshed | Tables get rows every day, just before the jobs that read them. |
| Record the *attempts* whose rows the layout covers | This was the first design, and needs the fewest bits. But a split or a compaction replaces some of an attempt's files, so coverage has to be worked out file by file anyway. |
| **Record the table's files that the layout does not cover** | This is the *remainder*. It is one bit for each newer file, and is what a scan needs. |

A build or a refresh names no files in its commit. The catalog knows the version that the attempt pinned, and the new remainder is
whatever has been added since. So neither conflicts with an INSERT. The catalog also checks that the job wrote as many rows as it read,
or no more if the layout omits keys.

## Versions and pins
Pins used to go by data version. If a refresh had raised the data version, it would have failed every running `CREATE OR REPLACE` that
reads its own target, and made plans stale that never read the layout. So a table version now has a number of its own, and an attempt pins the newest
version that is older than the attempt. Both come from one sequence, so nothing new is stored with an attempt. Compaction uses the same
mechanism. [The table of changes](../docs/catalog.md#versions-of-a-table) lists what each one does to each version.

A job that has had to start again normally makes newer writers of its table wait. A build that is retried must not hold up INSERTs
for as long as it runs, so an attempt now says what it is for (`JobPurpose`).

## Losing a layout
A layout has two replicas. It is derived data, and a third would cost half as much again to build and to store. They are kept on the first two
members of the copyset that serve, because those are the ones that tasks are sent to. There are three steps, of which only the last writes to the log:

1. A layout with a file that no live worker holds is left out of the tables that planning reads.
2. An attempt that fails for want of workers is retried without second layouts. It does not ask whether a layout was the cause. Such
   failures are rare, since a task whose worker dies just runs on another holder.
3. Once the last replica of a file is damaged or missing, or its holders have lost their places, the layout is *emptied*.

The first plan was to drop the layout in step 3. But then a layout that a user had made would vanish without notice. An emptied layout
keeps its definition and covers nothing, which is also the state of a layout of an empty table. The ordinary refresh builds it again.

## Hot keys
A stored partition cannot be split at run time, so a layout leaves out any key that has more than twice the rows of an average slice. We first
took those keys from the table's statistics. That was a wrong guess, found by reading the sampler: a writer reports only values with about 5% of its rows. The
case that had prompted all this, a customer with 2% of the rows among 600 slices, would not have been seen.

| Option | Why not, or why |
|---|---|
| Count every key first | For a nearly unique key, that is a second exchange of the whole column. |
| Write the layout, and write it again if a slice is too full | It is exact, but the first write is as slow as the pile-up that it looks for. |
| Keep finer statistics for every column of every table | All writes would pay for the few tables that get a layout. |
| **Count the keys of about 100 rows for each slice** | It costs one more scan of the table, and moves almost nothing. |

## Figures
`SecondLayoutClusterTest`, on four workers: a window by barcode over 100,000 rows that are partitioned by id.

| | Shuffled bytes |
|---|---|
| The query, without a layout | 900,000 |
| ADD LAYOUT, of which the sample of keys is 6,885 | 906,885 |
| The query | 208 |
| The query, after an INSERT of 20,000 rows | 180,208 |
| REFRESH LAYOUT | 180,000 |
| The query | 208 |
| The query on 100,000 rows, just after both holders of some of the layout's files were killed | 900,000 |

`CatalogBenchmark layouts` times the state machine alone, on a busy machine. The table and each layout have 600 files.

| Layouts | Reading the table for planning, median | The catalog's part of an INSERT of 600 files, median of 5 |
|---|---|---|
| 0 | under 0.05 ms | 7 ms |
| 1 | 0.1 ms | 10 ms |
| 4 | 0.7 ms | 13 ms |

The read looks at the holders of every file of every layout, outside the catalog's lock. It could be cached if that ever matters.

## What is left
- SET and SPLIT PARTITION merge older and newer rows into the same files. If the layout lags, it is then emptied as a whole, even for the split of one
  partition. A split could write the two kinds of rows apart, as compaction does.
- A lost slice costs a whole new build, although only that slice's rows would have to move.
- A refresh does not sample. It builds the layout again only when the table's statistics show a new hot key, and only for a single partition key.
- The sample chooses rows by their content, so it misjudges keys whose rows are equal in every field.
- A layout keeps the slices and range bounds that it was made with.
- Nothing here has been run on 600 workers. Hot keys were tested on 300 range partitions of four.
