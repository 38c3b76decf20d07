# What a second review of the later fixes tried and found

It covers the fixes that the first reviews made themselves. It ran on small clusters of processes, without faults or load.

**Scripts.** Five bugs were reproduced. No fix has been tried for any of them.

| Script | Shows | In the fix of |
|---|---|---|
| `command-run-skips-respelled-job` | A reformatted job under another search path or time zone is called done, and never runs | [`command-run-cannot-resume`](command-run-cannot-resume.md), which caused it |
| `access-taken-name-still-replaced` | `LIMIT 0`, `WHERE false` and an unqualified `pg_views` escape the refusal | [`access-taken-name-reloaded`](access-taken-name-reloaded.md) |
| `job-compact-then-rename-keeps-rows` | COMPACT and then RENAME or SET SCHEMA in one transaction leave deleted rows in a stored join | [`job-compact-misses-stored-joins`](job-compact-misses-stored-joins.md) |
| `sql-huge-column-takes-spare-places` | An unused column of 1e20 or more makes a stored sum refuse later writes | [`sql-spare-places-overflow`](sql-spare-places-overflow.md), which caused it |
| `outcome-new-key-told-committed` | While a repeat is open, a job under a new key is told that its key has been committed | [`outcome-repeat-stopped-by-error`](outcome-repeat-stopped-by-error.md) |

**Attacked, and right otherwise.**
- *A superuser's CREATE OR REPLACE* was refused for aggregates, views, nested views and subqueries over system tables, temporary and private tables, and files (also under EXPLAIN ANALYZE and in a transaction).
- *Repeats* with savepoints, failed writes, dropped schemas, temporary tables, cursors, EXECUTE, and keys that are reset or changed. Nothing ran twice, no skipped write was confirmed by a COMMIT, and no repeat got a definite error.
- *Spare places.* 21 products of stored sums, against PostgreSQL. They agreed, but for overflows of cubes (22003) and the rounding that `sql-last-digits-differ` shows.
  That can give 0: a stored sum of BIGINTs that is later set to 0.000001 has the square 0.
- *COMMIT's second COMPACT,* after a rename, for a temporary table, and in a transaction that fails.
- *The job API's empty last page,* with and without a cancel, fetched twice and at once after the cancel. A cancelled query still gets 57014. A published EXPLAIN ANALYZE now also gives an empty page after its last, which is harmless.
- *Resumed nights* tell apart literals that differ only in case or spaces, and run a second equal statement.

**Only read.** The catalog's changes (contradicting logs, candidates, the sequence, large requests, pages of grants, the memory reserve), the verifying of replicas, hung COPYs,
the publication of files, slow planning, the order of a night, DROP USER in a message, Flush before Sync, the commands' check of a socket's account, the limit on password checks,
the cutting of credentials, hidden statistics, and time zones in subpartitions.

**Not looked at.** The object stores, Parquet's memory, and the changes to `import`, `sql`, CHAR(n) and older views.

**Tests.** No test, script or expected output was removed, and each that was changed is as strict as before.
- `CommandOutcomesTest`, `StoredJoinTest`, `TaskRecoveryTest`, `CopyToLocationTest` and `FolderPublicationTest` keep the old case with its checks, beside new ones.
- `CatalogFaultEpisodes` checks once more, and `InProcessCatalogGroup` only claims its ports. Limits, timing and seeds are the same.
- `JobDependencyGraphTest` names a job by its title, which is the same first table that it writes.
- `external-store-ignores-conditions` accepted a refusal before, and now also checks what the refusal leaves behind.
- The promise check has three exemptions that change nothing for its old workloads: a batch without rows cannot be missing (a used key that is accepted is caught under P24), a key belongs to its user, and
  an error before a late key says nothing about that key. The last means that it cannot see the open bug `outcome-late-key`, which has its own script. `falsify.py` now skips a forgery that a record has no request for, and says so,
  where it used to crash; read its output, and not only its exit code.
