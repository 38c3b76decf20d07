# A night could not be mended beside a steady feed

**Scripts.** `night-mend-starves-beside-steady-appends`

**Found by.** A model that tested nights.

**How it showed.** While another session appended more often than the mend took, every try ended with 55R01 or 40001.

**Cause.** Each call of a branch, and its COMMIT, demanded the very revision of the timeline that the plan had seen.

**Fix.** They accept a timeline that has only been appended to, and COMMIT carries those appends by their files. For that, an append no longer shares an entry with an earlier edit or with what a branch has copied, and background compactions wait for the mend. See [what a mend keeps](../mends-beside-others.md).

**Test.** `NightBesideOwnersTest.aMendCatchesUpWithAFeedThatNeverPauses`.

**Cost.** A table is not compacted in the background while it is being mended. If the table has a key, an append must be checked against the mended rows, so the mend still starts again.
