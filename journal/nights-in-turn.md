# Nights in their turns

This describes the planner that [rewinding and replaying](night-mending.md) replaced.

## The problem
[Receipts](night-receipts.md) showed what had changed since a job ran, but not whether a change belonged before the job or after it. So a mended date [read the rows of later dates](bugs/night-mended-backfill-reads-later-dates.md).
About 20 earlier bugs had each added a kind of write to which the command objects. The rules for shared inputs now go the other way: a write by another night or a session is in the way unless something shows that it is not.

| The write is by | A job that is done | A job that is to run |
|---|---|---|
| An earlier night | Runs again, unless it is shown not to read those rows | Reads it |
| A later night of the same files | Stays done | Must be shown not to read those rows |
| A later night of other files that loads the same table | Is out of date, unless it is shown not to read them | Likewise |
| Anybody else | Runs again | Reads it, if it [cannot have undone](bugs/night-redelivered-source-misses-other-preparations.md) what the night did to that table |

## How to show that a job leaves rows out
All were reasoned, and only the last was built.

| Option | Outcome |
|---|---|
| A receipt lists the subpartitions that a job has read | It was the first plan, and is useless. The later dates' subpartitions did not exist at that time. |
| A receipt keeps the job's filter | A corrected statement and a job that has failed have no receipt. |
| The command looks for a WHERE in the text | It would guess at views, outer joins and names. |
| EXPLAIN before the run | A view may have another date's definition then, and a work table may not exist. |
| **The job names subpartitions, and the coordinator refuses it unless every scan's filter excludes them** | It uses the code that prunes files, on the query that really runs. It needs no rows, so it also covers a subpartition that a later night has dropped. |

A refusal in the job's turn comes after other jobs have run. So the command first sends an EXPLAIN with the same request. If that cannot tell, the job gets its chance only if no table is emptied for it.

## What is let through
- A sum of a whole table that every night makes anew. Refusing it would have stopped every backfill that ends with one.
- The first run of an UPDATE, DELETE or MERGE in a night without a date. `BEGIN; DELETE ... WHERE day = ...; INSERT ...; COMMIT` with a late file must work after the next night, also on a table without subpartitions.

## What the fuzzer found
`DatedNightsFuzzTest` runs the same files for two or three dates, as a backfill or as named nights, in four rounds. It ran 560 stories while the rules were still changing, and none gave a wrong table.

| | Done | Stale | Failed for a late file |
|---|---|---|---|
| Stories, by their last round | 272 | 288 | 0 |
| Rounds | 1,432 | 686 | 122 |

Of the 102 stale stories among the first 200, 47 would have appended twice, 25 read a table that others had written since the night prepared it, and 14 would have read a later night's rows.
It gives every command all the files and alters no table, so testers, and not it, found the bugs that need those.
