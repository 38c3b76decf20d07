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
