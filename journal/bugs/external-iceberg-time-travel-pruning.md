# Time travel skipped files by the bounds of another column

**Scripts.** `external-iceberg-time-travel-pruning`

**Found by.** The review before the fixes began.

**How it showed.** After a column had been given the name of a dropped one, a filter on the older snapshot returned no rows.

**Cause.** Iceberg's library binds the names of a filter to the newest schema when the chosen snapshot is also the current one.

**Fix.** `PruningFilterTranslator` pruned only by a name that means the same field in both schemas, and [now goes by field ids](external-iceberg-old-snapshot-refused.md).

**Test.** `IcebergReadTest.filesOfAnOlderSchemaAreNotSkippedByANamesake`

**Cost.** Time travel skips no files by a column that was renamed or dropped since.
