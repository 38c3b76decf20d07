# A reader AS OF now() was not run again

**Found by.** A model that tested nights.

**How it showed.** A job that read a table `FOR TIMESTAMP AS OF now()` was kept when the night mended that table.

**Cause.** Every past version counted as one that cannot change.

**Fix.** Until a step has written, a computed time that is not before its clock means the table in its turn. That is recorded and put back like any other read.

**Test.** `NightEvidenceTest.aReaderAsOfNowFollowsTheMend`
