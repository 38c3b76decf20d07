# A key that a wrong replacement had taken stayed lost after its correction

**Scripts.** `night-corrected-replacement-leaves-key-lost`

**Found by.** A model that tested nights.

**How it showed.** A misspelt column in a CREATE OR REPLACE TABLE took the key and a CHECK along. The corrected statement then published duplicate rows.

**Cause.** Nothing was put back for a step that replaces its table, although a replacement inherits the constraints that it finds.

**Fix.** A write records whether it has changed the constraints. If such a write is undone, the former version is put back, and no later night's replacement shields the table from that. If the version has expired, the step is stale.

**Test.** `NightBesideOwnersTest.aCorrectedReplacementFindsTheConstraintsThatTheWrongOneTook`.

**Cost.** Only such a correction needs the history.
