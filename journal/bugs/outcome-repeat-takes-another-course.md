# A repeat that looked for its table was told 22023

**Scripts.** `outcome-repeat-takes-another-course`

**Found by.** A model that tested clients.

**How it showed.** It found the table that its first sending had created, left out the CREATE, and was advised to use a new key.

**Cause.** The errors of queries were not kept, and queries of the catalogs always run.

**Fix.** The errors of queries are kept. Drivers need the catalogs, so after such a query other writes get the 40003 that says that the job has been committed.

**Test.** `KeptRepliesTest.aQueryThatFailedFailsAgainThoughItsTableExistsNow` and `aRepeatThatHasLookedAtTheCatalogsIsNotTakenForOtherWork`
