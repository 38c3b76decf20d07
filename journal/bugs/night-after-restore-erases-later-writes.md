# A night after a RESTORE erased later writes

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** A night whose rows had been taken back ran again behind all that others and later nights had written since, and replaced that.

**Cause.** `RestoredWrites` did not look at what followed the RESTORE.

**Fix.** Its steps run only if no outsider and no later night has written since, and are stale otherwise. A RESTORE no longer shares its entry in the timeline with later writes.

**Test.** `NightEvidenceTest.norAfterWhatHasBeenWrittenSince`
