# A load that was moved to another subpartition was stored in both

**Found by.** A model that reviewed the mending of nights.

**How it showed.** The value of a REPLACE SUBPARTITION was corrected. The mended night had the rows of both spellings, and exited with 0.

**Cause.** The corrected job counted as replacing what the former one wrote. A receipt has the value only once the job has run.

**Fix.** A job's label has a digest of each table and value as they are spelled. A new REPLACE SUBPARTITION that finds the rows of a withdrawn load whose subpartitions the files no longer name, or of a withdrawn INSERT, takes along the job that empties the table. Without one it is stale, until `--rerun` names it.

**Cost.** Another spelling of the same value is stale too.

**Test.** `NightReceiptsTest.aLoadThatIsMovedToAnotherSubpartitionIsNotStoredTwice`, and the two after it
