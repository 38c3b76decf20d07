# SUBPARTITIONED BY failed under a search path

**Scripts.** `sql-subpartitions-under-search-path`

**Found by.** The review before the fixes began.

**How it showed.** 42P01 for a table "sales.subpartitioned".

**Cause.** A made-up name was resolved by the session's path.

**Fix.** It is resolved in `public`.

**Test.** `SessionStatementsTest`.
