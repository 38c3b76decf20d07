# A REPEATABLE READ transaction wrote to Iceberg

**Found by.** A model that tested clients and connectors.

**How it showed.** Its INSERT was published, and outlasted the ROLLBACK.

**Cause.** The check asked only which of the catalog's objects a statement changes.

**Fix.** It also refuses whatever READ ONLY refuses.

**Test.** `IcebergWriteTest.aSnapshotCannotWrite`
