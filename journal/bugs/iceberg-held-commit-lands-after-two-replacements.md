# A held commit to an empty Iceberg table lands after two replacements

**Found by.** A model that fixed [a neighbouring bug](iceberg-replaced-table-leaves-job-in-doubt.md) reasoned that it could happen, and the script then showed it.

**How it showed.** A catalog held an INSERT's commit and answered 504. Another engine replaced the table, so the job failed with 40001. It replaced the table again, the catalog carried the request out, and the table had a row.

**Cause.** The request's only conditions are the table's UUID and that it has no current snapshot. The job bars it with an empty snapshot, but REPLACE TABLE without rows keeps the UUID and removes the current snapshot.

**Fix.** The bar can be undone, so the job no longer says that it has failed: it ends with 40003. That applies only in a REST catalog, and only if the table had no snapshot before the first try.
A later try on a table that has lost its snapshot meanwhile commits an empty one first, so every other request expects a snapshot's id, which never returns.

**Other ways,** reasoned through and not built:

| Way | Why not |
|---|---|
| An empty snapshot before every first append | It would leave no doubt, but every first write to such a table would commit two snapshots, against P81. |
| A condition on the schema's id | A replacement may restore the columns. |
| A condition that a tag is absent, which the bar then creates | REPLACE TABLE keeps tags, so it would hold. But each first append would need a catalog that has tags, and a bar would leave one in the user's table. |

**Test.** `IcebergWriteTest.anUnansweredCommitToATableWithoutASnapshotIsNeverDenied` and `aTableThatHasLostItsSnapshotGetsAnEmptyOneBeforeTheRows`.

**What is left.** If a second try succeeds, the first is as little barred, and lands again after a replacement: `scripts/bugs/iceberg-held-commit-lands-again-after-replacement.py`, an expected failure. The table's first way would end that too.
