# A retention or comment that was changed back stayed as it was

**Found by.** A model that tested the operator's tools.

**How it showed.** After 30 days, 0 and 30 days again, the table kept no history, and the exit code was 0.

**Cause.** A withdrawn statement outdated an earlier one only if it had changed the contents.

**Fix.** A receipt's label says which comments, retentions and layouts its job has set. The last job that sets one runs again after a withdrawn statement has set the same. A first fix repeated all such jobs of the table, and so a short retention that the night goes on to raise removed history.

**Test.** `NightChangesTest.aSettingThatIsChangedBackIsAppliedAgain` and `aCorrectedSettingRepeatsNoOther`, and `NightWatchesTest.aCorrectedCommentOrRetentionCanBeTakenBack`

**Cost.** A label keeps 20 of these for one transaction, and those of earlier builds have none.
