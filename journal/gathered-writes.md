# A driver's batch is one job

**In short.** Consecutive executions of a prepared write are bound one by one, and the constants in which they differ become a table. One job joins that
table to the target. **The invariant:** rows, counts, the first error and a key's meaning are those of single statements.

## The problem
Each Execute message was a job. psycopg's `executemany` took 20.8 s for 1,000 rows, and JDBC's batches stored 11 to 29 rows a second.
Binary COPY was turned into text on the coordinator and parsed again: 12.2 s for 2 million rows, where text took 2.6 s.

## Options
| Option | Outcome |
|---|---|
| Rewrite the text into one long VALUES | Not built. It parses every row, covers only INSERT, and makes a key's fingerprint depend on where the groups end. |
| Give each parameter a column of its described type | Not built. A value that is too long for its column would fail only if a row matched, unlike in a single statement. |
| Bind each execution, and turn differing constants into columns | **Chosen.** Types, folding and errors are the binder's own. An execution whose expressions have another shape ends the group. |
| Count each execution's rows by a query before the write | Not built. Another session could commit between the two. |
| Count them in the write's attempt, only if their sum does not tell | **Chosen.** It reads the pinned version, and INSERTs and full hits never need it. |
| Have the engine report which row failed | Not built. Every operator would carry a position. Halving a failed group finds the row in about 2 log n jobs, and its error is the usual one. |

The gateway looks ahead, and takes messages only when they are a whole, sound execution. Holding replies back instead would have let a bad Bind fail the transaction before the rows ahead of it had run.

## What each change gained
Three workers, on a host with a load of over 100 on 32 cores, so times are rough. Before is from a quieter host.

| 100,000 rows, in seconds | Before | Now | PostgreSQL 15 |
|---|---|---|---|
| psycopg: INSERT | 2,080, scaled from 1,000 | 5.3 | 5.3 |
| psycopg: upsert, UPDATE, DELETE | | 7.0, 5.3, 4.6 | 6.8, 4.9, 5.2 |
| Binary COPY of 2 million rows into blocks | 12.2, of other columns | 4.9 | 2.3 |
| pandas' `to_sql` | 13.5 | 13.2 | 3.1 |

| JDBC, rows a second | Before | Now | PostgreSQL 15 |
|---|---|---|---|
| INSERT, upsert, UPDATE, DELETE | 29, 11, 16, 25 | 1,036, 635, 744, 1,755 | 57,000, 38,000, 47,000, 71,000 |

With psycopg the client is now the limit.

## What failed
[Holding rows](held-rows.md) has since lifted much of the first three.

- **JDBC stays far below PostgreSQL.** The driver sends a Sync after about 250 executions and waits, so its rate is 250 rows for each job's fixed cost. A key's violation must be told at that Sync, which takes a job.
- `reWriteBatchedInserts` did not help batches of 1,000 rows: the driver cuts each into six statements of different texts, which are six jobs.
- **pandas gains nothing.** Through psycopg2 it sends statements of 1,000 literal rows and waits for each. Parsing and binding take a third of its time, and the job the rest.
- The fuzzer first expected the second sending of a cut batch to succeed. The first may claim the key later than the second, which is then told 40003 and must be sent again.
