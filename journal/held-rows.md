# A transaction's INSERTs are answered without a job

**In short.** Between BEGIN and COMMIT, the coordinator computes an INSERT's rows, checks them, answers, and holds them for one later job.
**The invariant:** only an INSERT that is certain to write all its rows is held, and they are written before any other statement runs. So nothing is confirmed as committed before it is.

## The problem
[Gathering](gathered-writes.md) ends at each Sync. pgJDBC sends one after about 255 rows and waits, so it stored 1,036 rows a second against PostgreSQL's 57,000. Spark writes through it. pandas waits after each statement of 1,000 literal rows.
At PostgreSQL's rate a Sync may take 4 ms, and [an empty job](fixed-cost-of-a-job.md) costs about 100 ms of processor time. So a Sync must not be a job.

## Options
| Option | Outcome |
|---|---|
| Answer at once, and report a violation later | Not built. The error would come at another statement, and a driver would blame another row. |
| Hold the executions, and gather them later | Not built. It binds every row twice, and cannot join statements of different texts, as pandas sends. |
| Hold the computed rows | **Chosen.** The first statement is then bound with all of them in place of its VALUES. The job still checks every constraint, so a wrong forecast fails the transaction and stores nothing. |
| Hold from the first INSERT on | Not built. A first job checks the rights, and makes the transaction conflict with whoever alters the table or changes one with a key. Transactions of under 16 rows then run exactly as before. |
| Read the stored keys, to check new ones | Not built yet. The table's bounds and the series' own keys cover rising ids and empty tables without a job. |
| Hold the first executions of a Sync, up to a doubtful one | Not built. Mixed keys would cost two jobs for each Sync, so it is all or none. |

An upsert that only copies columns of `excluded` writes one row whatever is stored, so it needs no stored keys. A key that comes again updates the held row, so busy keys no longer cut a batch into jobs.

## What each change gained
Three or four workers of two cores, on a build without training, and a host with a load of 80 to 250 on 32 cores. Stowage and PostgreSQL 15 took turns, and the counts and sums of their rows were equal.
The table has a key and 100,000 rows, and JDBC adds 100,000 with rising ids in one transaction.

| Step | JDBC's rows a second, in each run |
|---|---|
| Before, measured earlier at a like load | 1,036 |
| Held rows | 7,100, 7,600, 10,400 |
| No call of the catalog to describe a portal amid held rows, and no fingerprints once no key can come. Each had a fifth of the session's processor time. | 10,500, 13,800, 23,000, 18,600 |
| No trial binding for each Sync if all parameters have types. It had an eighth. The coordinator was warmer too. | 22,500, 20,600, 25,800 |

## Where it stands
The goal is PostgreSQL's rate for 100,000 inserts, and half of it for upserts.

| | Stowage | PostgreSQL | The goal is |
|---|---|---|---|
| psycopg: INSERT, seconds | 6.6, 7.6 | 9.1, 10.3 | Met |
| psycopg: upsert, seconds | 7.7, 6.1, 5.3 | 5.9, 6.1, 6.8 | Met |
| JDBC: upsert with a few busy keys, rows a second | 20,100, 22,300, 20,000 | 27,300, 27,300, 28,800 | Met, but in earlier runs it had 0.36 to 0.59 |
| JDBC: INSERT of rising ids | 22,500, 20,600, 25,800 | 53,000, 102,000, 100,000 | **Missed** by 2.4 to 5 times |
| JDBC: INSERT of ids between the stored ones, 10,000 rows | 1,750 | 45,000 | **Missed** by 26 times |
| JDBC: INSERT with autocommit, 10,000 rows | 1,400 | 43,000 | **Missed** by 31 times |
| pandas' `to_sql`, seconds | 18.8, 12.2, 11.6 | 3.8, 2.6, 3.5 | **Missed** by 3 to 5 times |
| Spark 4.1's JDBC writer, two partitions, seconds | 14.0, 8.3, 7.6, 8.9 | 1.9, 1.6, 1.9, 1.5 | **Missed** by 4 to 7 times |

pandas and Spark have no upsert of their own. Each of their transactions now takes two or three writing jobs, where pandas took 100. What stands in the way, and what to try next:

- **JDBC and Spark: the session's thread.** Reading messages has 37% of it, checking rows 22% and the last job 12%, much of it in streams and in code that is not yet optimized. Binary values become text and are parsed again, and each cast is folded as an expression.
  Decode a parameter straight into its column's type, once the first execution has shown that its cell is only that parameter. Put a batch into the training.
- **pandas: parsing and folding.** Each takes about a second of processor time for 100,000 rows, and the client waits for both. A list of plain literals could bypass the grammar.
- **Keys between the stored ones, or of text,** still cost a job for each Sync. After two such jobs, read the key's hashes once; the table cannot change unnoticed.
- **With autocommit** each Sync must be durable, so it is a workspace, a job and a COMMIT. A group that is all that comes before its Sync could be one ordinary job. That would still be far from 4 ms.
- UPDATE and DELETE are not held, since their counts depend on the stored rows.

## What was checked
`batch_fuzzer.py` also sends such series, with literal and prepared rows, bad and repeated values, queries, savepoints and rollbacks, and cuts the connection after each of their first messages under a job key. It compares every reply with PostgreSQL's.
Of seeds 1 to 160, two differed. At 58 the fuzzer returned to a savepoint over a write, which Stowage is documented to refuse; it now releases its savepoints.
At 120 a single upsert [fails with another code](../scripts/bugs/keys-upsert-of-own-key-has-other-code.py), with or without a transaction. That is open.
