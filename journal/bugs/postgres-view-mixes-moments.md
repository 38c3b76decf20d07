# A view that `read_postgres` read mixed two moments

**Found by.** A model that tested the feeds.

**How it showed.** A view over a materialized view that was being refreshed, or whose function read a table that was being reloaded, gave rows that it never had.

**Cause.** LOCK reaches neither, so they were locked after the snapshot.

**Fix.** The holder locks by reading no rows, before its snapshot. A table that only a function reads must be unchanged since the snapshot, which the reader checks after its last row. See [the design](../postgres-source.md#one-moment).

**Cost.** A view that calls the source's own functions is read to its end even below a LIMIT.

**Test.** `PostgresMomentTest`, and `PostgresSourceTest` for a LIMIT.
