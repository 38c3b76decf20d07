# A held commit to an empty Iceberg table lands after two replacements

**Found by.** A model that fixed [a neighbouring bug](iceberg-replaced-table-leaves-job-in-doubt.md) reasoned that it could happen, and the script then showed it.

**How it showed.** A catalog held an INSERT's commit and answered 504. Another engine replaced the table, so the job failed with 40001. It replaced the table again, the catalog carried the request out, and the table had a row.

**Cause.** The request's only conditions are the table's UUID and that it has no current snapshot. The job bars it with an empty snapshot, but REPLACE TABLE without rows keeps the UUID and removes the current snapshot.

**Fix.** In a REST catalog, a table without a snapshot gets an empty one first. So every request with rows expects a snapshot's id, which never returns. Such a write commits two snapshots, and one that fails may leave the empty one.
An unanswered empty commit first failed the job with 58030. It is now tried again like any other.
At first the job only ended with 40003 when in doubt (`git log -S mayExpectNoSnapshot`). But if a second try succeeded, the first still landed again after a replacement.

**Other ways,** reasoned through and not built:

| Way | Why not |
|---|---|
| A condition on the schema's id | A replacement may restore the columns. |
| A condition that a tag is absent, which the bar then creates | REPLACE TABLE keeps tags, so it would hold. But each first append would need a catalog that has tags, and a bar would leave one in the user's table. |

**Test.** The script of this name, `IcebergWriteTest.noRequestWithRowsExpectsATableWithoutASnapshot` and `aTableThatHasLostItsSnapshotGetsAnEmptyOneBeforeTheRows`.
