# A new Iceberg table stored none of a UUID column

**Scripts.** `external-iceberg-uuid-lost`

**Found by.** The review before the fixes began.

**How it showed.** CREATE TABLE AS was confirmed, the UUIDs read as NULL, and later columns held the values of earlier ones.

**Cause.** Only INSERT refused the types that cannot be written. A new table dropped them from its list of columns, but not from its rows.

**Fix.** `IcebergTableCreator` refuses them with 0A000 before anything is staged, as the documents always said.

**Test.** `IcebergWriteTest.noTableIsCreatedWithAColumnThatCannotBeWritten`
