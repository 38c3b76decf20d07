# A mend replayed jobs at today's time

**Found by.** A model that tested nights.

**How it showed.** Tuesday's replayed DELETE removed rows that had ended since, and its time stamps moved. The mended night's own unchanged DELETE did the same.

**Cause.** A step's record had neither its clock nor its random seed.

**Fix.** The coordinator gives each step a `StepMoment`, and the catalog records it. In a mend that replays a later night, each step gets it back, and a corrected one gets the clock of the step that it corrects. [Other mends run at the present](night-mended-rows-fall-behind-others-watermark.md) on purpose, and so does their DELETE.

**Test.** `NightReplayTest.aReplayHasItsFirstClockAndRandomValues`. `MendKeepsOtherNightsTest.aLaterNightsDeleteSparesWhatHasEndedSince` has the later night's DELETE.

**Cost.** About 50 bytes for each job of a night, and one read of the catalog for each job that runs again.
