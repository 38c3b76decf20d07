# A view from an older release could still read a lost column as NULL

**Scripts.** None; the review of these fixes found it.

**Found by.** [A review of the fixes to outcomes](outcome-review.md).

**How it showed.** Read from the code: [the fix](outcome-view-loses-folded-column.md) marks the columns of new views only.

**Cause.** A column that was gone and not marked as used was bound to NULL.

**Fix.** `AnalyzedQuery` fails with 42703 if such a column is still needed once unused ones are pruned. An older view does not stop the DROP COLUMN itself.

**Test.** `OlderViewTest`.
