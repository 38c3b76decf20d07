# A mend repeated its GRANT, COMMENT and SET RETENTION over those of others

**Scripts.** `night-mend-repeats-grant-and-retention-over-others`

**Found by.** A model that tested nights.

**How it showed.** A replayed step gave a revoked user the table again, replaced a newer comment, and cut a longer retention, which lost kept versions.

**Cause.** Nothing recorded these attributes, so a replay could not know that somebody had changed one since.

**Fix.** The catalog records the value that a night has left for each attribute. If a replayed or corrected step finds another, that one stays, in the same command. See [what a mend keeps](../mends-beside-others.md).

**Test.** `NightBesideOwnersTest.aReplayLeavesWhatOthersHaveSet` and `aLongerRetentionKeepsTheVersionFromBeforeTheMend`.

**Cost.** One small record for each attribute that a night sets.
