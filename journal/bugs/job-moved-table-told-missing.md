# A table that moved within the search path was said to be missing

**Scripts.** `job-moved-table-told-missing`

**Found by.** A tester of jobs and transactions.

**How it showed.** Under `search_path = live, archive`, a third of the queries of `t` got 42P01 while another session moved `t` between the two schemas.

**Cause.** The session resolves names in a call of its own, and the job kept that answer through queueing, planning and every retry.

**Fix.** If what an unqualified name meant is missing, and the path has that name now, the job is refused instead of failed (`SearchedNames`). That leaves its key free,
and the session resolves the names again and sends it again, up to 16 times. A statement that would not have failed takes the same course as before.

**Test.** `MovedTablesTest`.

[Statements about a table itself](job-moved-table-misses-comment.md) could still miss it, and their fix replaced this one.

**Cost.** A 42P01 for an unqualified name, under a path of several schemas, takes up to two more reads of the catalog. `system.jobs` lists a refused job for each miss.
