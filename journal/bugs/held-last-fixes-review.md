# An attempt to break five late fixes

Tested at 1db6ddaf, on real clusters, at cluster versions 5 and 4.

- **c5d220db, an error held for its key.** It held, and no bug that it caused was found. 112 orders of two sendings and a repeat ran at each version, with parameters, temporary tables and time zones.
  At version 5 it also held for COPY, syntax errors, another user's key, a dropped user, an idle timeout, a dead coordinator, a restart of the whole catalog and a restore from a backup.
  Under load, 883 keys were each sent twice at once during 13 kills and pauses, and 615 at version 4 during 8. No row was lost or doubled, or published after an error that its client had not recovered from.
  The load at version 4 had no clients that just leave, since the fix needs version 5.
- **1df4a3a8, the search path of a view.** It held for 13 kinds of write under three pairs of paths, at both versions. Another path got 22023, and a true repeat never did.
- **1b2ea3d8, system tables and failed transactions.** It held. 403 joins of a system table with a table that was being replaced gave the right answer during the faults, and one lost its connection.
  Such a join took 0.15 s beside six long jobs. Failed transactions got the same error each time that they were repeated, at both versions.
- **ca2404b0, `pg_temp`.** It caused the first bug below. Nine paths with `pg_temp` first were compared with PostgreSQL, over about 60 statements each.
- **3480c898, read only over HTTP.** It held for 11 combinations of settings, at both versions.

## Finds
- `sql-missing-table-taken-for-system-table` (P26, rank 3, caused by ca2404b0). Under `pg_catalog, pg_temp`, or `pg_temp` alone, DROP TABLE IF EXISTS of a missing table gets 42501.
  The second search has no current schema, and falls back on `pg_catalog`. It showed in every run, and does not before 1b2ea3d8.
- `outcome-error-undone-by-driver-then-published` (P21, rank 3, older than c5d220db). A nested `transaction()` of psycopg sends ROLLBACK TO and ROLLBACK, and then raises the error.
  That leaves the key free, and the first sending can still be published. It showed in every run, and does not without the nested block.

## Replaced tests
c5d220db and 1df4a3a8 each removed a script. Both scripts pass at 1db6ddaf. The tests in their place are at least as strict: the first demands the error itself where the script also took 40003,
and the second has the script's case among five, and checks the rows too. ca2404b0 only added an assertion, and the other two only added tests.

## Leads that were not tried
- A key's first sending runs under `public` and drops the view that calls `current_schema()`. By the code, a sending under another path then counts as its repeat.
- JDBC's `autosave` and psqlODBC's rollback of statements probably meet the second bug too.
- Nodes of the release before were not mixed in, and no upgrade was finalized while an error was held.

Under the path `pg_temp, information_schema, public`, the name `tables` gets 42P01, unlike in PostgreSQL. Whether it did before was not checked.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
