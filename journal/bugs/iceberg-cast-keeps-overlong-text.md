# A cast did not cut the longer text of another engine

**Scripts.** `iceberg-cast-keeps-overlong-text`

**Found by.** A model that tested connectors.

**How it showed.** `depot::varchar(3)` gave `HAMBURG`.

**Cause.** The VARCHAR(n) in a column's comment was trusted on reading, so the cast was dropped as needless.

**Fix.** Such a column reads as a VARCHAR without a limit. Writes still keep to it.

**Test.** `IcebergWriteTest.aLongerTextOfAnotherEngineIsCutByACast`.
