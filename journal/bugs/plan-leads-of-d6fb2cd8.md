# Leads and known rows about plans and limits

| Lead | Outcome |
|---|---|
| `SpreadKeylessJoin` copies an input by its estimate | The copies are now measured before they move, and [the plan gives way](../added-operators.md) if they break the bound. They are still made first. |
| An exception in `SecondLayoutSizeEstimator.buildCost` | [One cause is fixed](layout-choice-fails-on-dropped-column.md). |
| Other functions with a narrowing cast stay above joins | See [the fix for `extract`](plan-extract-filter-stays-above-join.md). No others were tried. |
| A patch meets an old deletion vector on other workers than its file | Not tried. |
| REFRESH parses a layout in the refreshing session's time zone | Not tried. |
| K24, K29, K30, K49 and K50 | Not tried. |
| New: a join on OR with a narrowing cast in one key | It formed every pair in a unit test without transformations. The cast can fail, so the condition probably stays above the join. Not pursued. |
