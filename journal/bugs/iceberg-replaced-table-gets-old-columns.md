# An INSERT went into a table that had been replaced with other columns

**Scripts.** None.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** Another engine replaced the table while an INSERT committed. The INSERT was confirmed, although its integers were now in a column of dates, or in none.

**Cause.** A replacement was known by the table's UUID, which REPLACE TABLE keeps.

**Fix.** A commit fails with 40001 if the table has none of its columns, or one whose type has changed other than by widening. Any other replacement counts as a change of the same table, and gets the rows.

**Cost.** If that is found only after a lost answer, the job [ended in doubt](iceberg-replaced-table-leaves-job-in-doubt.md), until that was fixed too.

**Test.** `IcebergWriteTest.aTableThatIsReplacedWithOtherColumnsGetsNoRows`.
