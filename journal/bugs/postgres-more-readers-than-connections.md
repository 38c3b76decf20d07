# A call of `read_postgres` had more readers than `connections`

**Found by.** A model that tested the feeds.

**How it showed.** A WITH query that was used three times had three times as many.

**Cause.** The planner repeats a plain scan in place of keeping its rows, which for a stored table costs nothing. A window's totals did the same.

**Fix.** A scan of PostgreSQL is not repeatable (`Scan.isRepeatable`), so its rows are kept. All uses of a volatile view then agree too.

**Cost.** The rows of a call that is used several times are stored on the workers while the job runs.

**Test.** `PostgresSourceTest`.
