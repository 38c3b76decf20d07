# A reload that was followed by an index could not be mended

**Found by.** A model that tested the operator's tools.

**How it showed.** It was stale for good, and `--rerun` was refused.

**Cause.** Every alteration counted as one that needs its table made anew.

**Fix.** An index that is not unique changes no contents, and neither does a GRANT. `AlterationRule` repeats other alterations where the load gives the same rows with them as without, or takes along the job that drops the index. A named index is sent again with IF NOT EXISTS.

**Test.** `NightReceiptsTest.aReloadIsMendedThoughIndexesOrConstraintsFollowIt`, `butNotIfItsRowsMeetThemOnlyInTheEnd`
