# A night stayed done after an Iceberg table's columns had changed

**Scripts.** `iceberg-night-misses-changed-columns`

**Found by.** A model that tested Iceberg tables.

**How it showed.** Another engine had exchanged the names of two columns, and the night kept its old results.

**Cause.** The fingerprint covered only the table's files.

**Fix.** It covers the columns too.

**Test.** `IcebergReadTest.theFingerprintChangesWhenColumnsExchangeTheirNames`
