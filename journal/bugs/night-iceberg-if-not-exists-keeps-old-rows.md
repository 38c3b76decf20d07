# IF NOT EXISTS kept an Iceberg table's old rows

**Found by.** A model that tested nights.

**How it showed.** After a correction the job ran again, did nothing, and the exit code was 0.

**Cause.** A receipt does not show who made an Iceberg table.

**Fix.** The job is stale until `--rerun`, since no statement can replace such a table.

**Test.** `NightInputsTest.anIfNotExistsDoesNotPassOverItsIcebergTable`
