# Lazily loaded snapshots failed every INSERT

**Scripts.** `iceberg-lazy-snapshots-fail-every-insert`

**Found by.** A model that tested external files.

**How it showed.** The error was "Connection pool shut down".

**Cause.** They were loaded after the connection had been closed.

**Fix.** `CatalogConnection.pin` loads them.

**Test.** `IcebergWriteTest.aCatalogMayHaveSnapshotsLoadedLazily`.
