# The mend of a new Iceberg table failed

**Found by.** A model that tested nights.

**How it showed.** After its source was corrected, a CREATE TABLE AS failed for an OR REPLACE that was not in its file.

**Cause.** Whatever a step creates outside counted as replaceable.

**Fix.** The step is stale while the table exists, and runs as written once that is dropped.

**Test.** `NightEvidenceTest.anIcebergTableIsNotCreatedAgain`
