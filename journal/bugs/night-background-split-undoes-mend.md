# The system's split of a range undid a mend

**Scripts.** `night-background-split-undoes-mend`

**Found by.** A model that tested nights.

**How it showed.** A DELETE was corrected while a background split waited for a transaction. Afterwards the restored row was gone, and the newly deleted one was back.

**Cause.** `BackgroundRewriter.readIfOnlyAddedTo` compared counts of rows, and then adopted the newest data version, so the commit saw no conflict. A background REGROUP runs the same code.

**Fix.** It compares [`LiveRowsId`s](../version-lineage.md), so the split starts again.

**Test.** `MendBesideRewritesTest.andTheSystemsSplitThatCatchesUpWithWriters`.

**Cost.** None.
