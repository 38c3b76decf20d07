# An Iceberg source was not watched beside the target

**Found by.** A model that tested the operator's tools.

**How it showed.** A load of only the missing rows stayed done, with the exit code 0, after its source had got more.

**Cause.** The question which jobs go on to write an Iceberg input was answered for all of a job's tables together.

**Fix.** It is answered for the table that it is about.

**Test.** `NightWatchesTest.anIcebergSourceIsWatchedBesideTheTarget`
