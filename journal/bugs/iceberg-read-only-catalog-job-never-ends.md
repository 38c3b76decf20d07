# A write to a read-only catalog never ended

**Scripts.** `iceberg-read-only-catalog-job-never-ends`

**Found by.** A model that tested external files.

**How it showed.** It could not be cancelled either.

**Cause.** Only 400, 401 and 403 counted as refusals.

**Fix.** `CatalogConnection.hasRefused` also knows the other statuses, a missing endpoint and a database's own errors.

**Test.** `IcebergWriteTest.soDoesACatalogThatIsReadOnly`.
