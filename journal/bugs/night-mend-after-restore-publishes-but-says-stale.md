# A mend after a RESTORE was published, and then called stale

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** Once a night had made good a RESTORE, its next mend ended with the exit code 1 although it had run.

**Cause.** A step's earlier write counted as settled only while its latest had run on things as they were, and the mend replaced that one.

**Fix.** `WritePlacer` settles what comes before a step's latest write whenever the step has an earlier one.

**Test.** `NightEvidenceTest.whatARestoreHasTakenBackRunsAgain`
