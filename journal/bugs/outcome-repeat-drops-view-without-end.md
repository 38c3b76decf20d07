# A repeat that could not replace a temporary view tried to drop it without end

**Scripts.** None; [a review](outcome-last-review.md) of [the fix that caused it](outcome-repeat-leaves-wrong-temporary-table.md) found it on a cluster.

**Found by.** [A second review of the last fixes to sessions, keys and the catalog](outcome-last-review.md).

**How it showed.** `CREATE OR REPLACE TEMP VIEW v AS TABLE source` was repeated after the first sending had dropped `source`. It ran over 1,000 jobs, ended in "the statement nests too deeply", and left the old view.

**Cause.** The view was dropped as a table. That failed, and counted as another missed write, which was answered by the same DROP.

**Fix.** A view is dropped as a view, and a DROP that fails is not followed by another. [A placeholder](outcome-repeat-uncovers-published-table.md) has since taken the place of that DROP.

**Test.** `KeyOutcomesTest.aTemporaryViewThatARepeatCouldNotChangeGivesNoAnswer`. Its second case passed before too.
