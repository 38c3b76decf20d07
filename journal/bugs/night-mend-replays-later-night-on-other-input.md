# A mend replayed a later night on another input

**Found by.** A model that tested nights.

**How it showed.** With one delivery table or file for all days, a mend of Monday gave Tuesday's MERGE the corrected rows of Monday. Tuesday's amounts vanished, with the exit code 0.

**Cause.** Nothing compared what a replayed step would read with what its record says that it has read.

**Fix.** `ReplayedRead` shows the step the version that it had, and its folders pass over newer files. If that version is not kept, or a file has changed, the mend is stale. The dates of one backfill get their present inputs.

**Test.** `NightReplayTest.aLaterNightReadsTheVersionThatItHadRead`, and the four after it

**Cost.** If the files of two nights that edit the same rows are both corrected, the later night must be run first.
