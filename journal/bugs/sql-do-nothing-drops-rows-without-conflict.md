# ON CONFLICT DO NOTHING left out rows that conflicted with no stored row

**Scripts.** `sql-do-nothing-drops-rows-without-conflict`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** On a table with two keys, an INSERT succeeded and stored 6 rows of 10.

**Cause.** `OnConflictBinder` unrolled six rounds. The last had a filter that refused any open row, and then one that kept the winners. `PushDownFilters` merged the two and tested the harmless one first, so open rows were dropped.

**Fix.** The rounds are a recursion, which runs until no row is open. The other callers of `refuseIf` were read: only the checks of proposed rows have a filter after them, and that reads a join or a window above them, so it cannot come first.

**Cost.** Each round is planned and run by itself, so a chain of n rows takes n / 2 rounds. Beyond 10,000 rounds the statement fails with 54000.

**Test.** `upserts.sql` of `ScriptsAgreeWithPostgresTest`. It also has proposed rows that break a CHECK and are then left out.
