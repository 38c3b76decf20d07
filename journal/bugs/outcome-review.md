# What an independent review of these fixes tried and found

**Attacked on a real cluster.** About thirty keyed messages and transactions, most sent twice through two coordinators: keys in every position, savepoints, cursors, PREPARE,
temporary tables, `set_config`, dropped schemas, and READ ONLY against ten kinds of change. Four clients also raced to update one row. psycopg and asyncpg in autocommit
never got a conflict, with or without a key, and a keyed statement of the extended protocol was published after its connection was closed.

**Only read.** The errors of COPY, the clocks and lost coordinators, the modes and settings but for READ ONLY, and prepared statements. **Not examined:** the catalog's side of the
fixes for renames, races of views and splits, and the HTTP API, beyond running their tests. No fault was injected other than by the existing scripts.

**Found and fixed.** [A query before its key](outcome-query-before-key.md), [errors in a repeat](outcome-repeat-stopped-by-error.md),
[an overtaken sending](outcome-overtaken-sending.md), [Flush before Sync](outcome-flush-makes-a-batch.md) and [older views](outcome-older-view-reads-null.md).

**Left open then; each entry says what has been fixed since.** [DROP USER](outcome-drop-user-splits-message.md), [resolved names](outcome-key-ignores-resolved-names.md), [a late key](outcome-late-key.md) and
[asyncpg's Describe](outcome-repeat-cannot-be-described.md).

**Costs that were confirmed, and left.**
- A keyed UPDATE after a driver's own BEGIN is now a transaction like any other. Against three busy rivals it got 40001 six times of six, and each time used its key up.
  It cannot be run again, since its client has seen its count of rows. Such clients should use autocommit.
- A client that chooses its writes by what it is told, such as an error after a savepoint or a count of rows, may choose others in a repeat, and then gets 22023.
- REPEATABLE READ and SERIALIZABLE are refused. The tests of the listed clients and the dbt transcript pass with their defaults. `pg_dump`, which is not listed, would ask for the former.

**Changed tests.** All are as strict as before.
- The two of `TransactionsTest`, and those of `SqlStatementExecutionTest` and `IcebergWriteTest`, asserted that a keyed first write is published at once, or that a keyed
  transaction refuses an Iceberg write. The interface now says that a key names the whole transaction. "ROLLBACK cannot undo" is still checked, with CREATE USER and with Iceberg.
- `StatementParserTest` checks more than it did. `SessionTestClient` settles errors where the gateway does.
- `LayoutReuseTest` and `SecondLayoutClusterTest` publish the same statements one by one, as they did before, with the same checks.
- The promise check's form `driver` rightly takes the COMMIT for the step that publishes.

## A later attack on what this review had not examined
**Attacked on a real cluster.** Fifteen races of two sessions over renamed, swapped, dropped and recreated tables, columns, views and schemas; keyed repeats through the HTTP API with dropped tables, other parameters,
refused settings, timeouts and READ ONLY; prepared statements over changed tables and paths; and settings around savepoints and RESET ALL. No fault was injected.

**Found and fixed.** [RESET ALL](outcome-reset-all-drops-key.md), [`EXECUTE p(now())`](outcome-execute-of-now-told-other-job.md) and [a view of a dropped table's namesake](outcome-view-reads-namesake.md).

**Seen, and fixed later.** [A search path in capitals](outcome-search-path-not-folded.md) and [an HTTP job without memory](outcome-api-refusal-hides-outcome.md).
That a key outlasts an empty transaction is [no bug](outcome-later-review.md).
