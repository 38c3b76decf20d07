# A held commit to an empty Iceberg table lands after two replacements (open)

**Found by.** A model that fixed [a neighbouring bug](iceberg-replaced-table-leaves-job-in-doubt.md) reasoned that it could happen, and the script then showed it.

**How it showed.** A catalog held an INSERT's commit and answered 504. Another engine replaced the table, so the job failed with 40001. It replaced the table again, the catalog carried the request out, and the table had a row.

**Cause.** The request's only conditions are the table's UUID and that it has no current snapshot. The job bars it with an empty snapshot, but REPLACE TABLE without rows keeps the UUID and removes the current snapshot.

**Fix.** **None; it is open.** Two ways were reasoned through, and neither was built. An empty snapshot before the first append would give the request a condition that never returns, but then every first write to such a table commits two snapshots, and one that fails leaves one, against P81. A condition on the schema's id would help only until a replacement restores the columns, and the library sends it only with a change of the schema.

**Test.** `scripts/bugs/iceberg-held-commit-lands-after-two-replacements.py`, an expected failure.
