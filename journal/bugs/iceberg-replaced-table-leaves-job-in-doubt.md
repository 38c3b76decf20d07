# REPLACE TABLE left an INSERT in doubt, or got its rows after the job had ended

**Scripts.** None.

**Found by.** A model that compared the guarantees with those of release 0.6.0. The second part showed while the first was fixed.

**How it showed.** The answer to a commit was lost, another engine replaced the table with other columns, and the job ended with "its output may exist".
And a coordinator that woke after its job had been finished, and the table replaced, appended the rows again.

**Cause.** [The check of the columns](iceberg-replaced-table-gets-old-columns.md) sends no further commit, so nothing kept the first one from landing.
A commit looked for its job only among the ancestors of the current snapshot, and REPLACE TABLE starts those anew.

**Fix.** The job commits an empty snapshot that names its attempt. A request that is on its way expects another current snapshot, and fails. A coordinator that tries again looks for that name, and for its job, among all of the table's snapshots.
The files stay. A request which saw a table without any snapshot [can still land](iceberg-held-commit-lands-after-two-replacements.md), if it is held until a further REPLACE TABLE without rows; the protocol has no condition against that, so no such request has rows any more.

**Cost.** In that case the table gets an empty snapshot, and orphan files.

**Test.** `IcebergWriteTest.aReplacementAfterALostAnswerLeavesNoDoubt` and `aCoordinatorThatWakesAddsNoRowsToAReplacedTable`.
