# A night failed a valid query of the catalogs

**Scripts.** `night-query-of-catalogs-is-told-it-is-wrong`

**Found by.** A model that tested nights.

**How it showed.** `SELECT pg_size_pretty(...)` ended with 42883.

**Cause.** Every query was wrapped in COPY, which makes it a job, and jobs lack the catalogs' functions.

**Fix.** Such a query is sent as it is, and keeps its place as a query of system tables does.

**Test.** `NightReceiptsTest.aQueryOfTheCatalogsRunsOnce`
