# Leads and known rows about plans and limits

| Lead | Outcome |
|---|---|
| `SpreadKeylessJoin` copies an input by its estimate | The copies are now measured before they move, and [the plan gives way](../added-operators.md) if they break the bound. They are still made first. |
| An exception in `SecondLayoutSizeEstimator.buildCost` | [One cause is fixed](layout-choice-fails-on-dropped-column.md). |
| Other functions with a narrowing cast stay above joins | See [the fix for `extract`](plan-extract-filter-stays-above-join.md). Of 25 more expressions, 22 reach the scan. The other three can really fail: `length(x)::smallint`, a BIGINT as `int`, and `width_bucket`. |
| A patch meets an old deletion vector on other workers than its file | Not seen. After three of six workers were lost and repaired in turn, the job was patched and right (`PatchedFilesTest`). The test does not force the two onto disjoint workers. By reading, that fails the attempt, and the next runs in full. |
| REFRESH parses a layout in the refreshing session's time zone | [Fixed](layout-refresh-moves-bounds-with-time-zone.md). |
| K24 | [Below](#k24-the-run-on-1000-machines) |
| K29 and K30 | Not tried here. |
| K49 | [Open](plan-fitting-layouts-move-rows-after-fault.md). |
| K50 | [Fixed](plan-stolen-task-moves-shared-rows.md). |
| The blind planner's `naive_bytes` | [Open](plan-blind-planner-has-another-bound.md). |
| `RangeSortedRows.bytes` and `TableOverflow.estimateKeys` reserve too little | [Fixed](engine-sorts-and-samples-not-reserved.md). |
| New: a join on OR with a narrowing cast in one key | [Fixed](plan-join-on-or-with-cast-tests-every-pair.md). |

## K24: the run on 1,000 machines
[Its record](../earlier-runs-at-scale.md#one-thousand-machines) has only a count: 13 of 54 jobs were right. The client never printed why the other 41 were not.

- **No wrong answer was recorded, and none can be ruled out.** Not even a new run could say what those 41 were.
- **Failures could explain all 41.** Every worker had 10 to 25 or so peers that did not answer, and jobs did not yet go round broken links. On 80 workers with 2% of the pairs cut, 9b87dbd5 failed 5 to 43% of its jobs.
  A job on 994 workers uses far more pairs. After the fix, 400 such jobs on 80 workers were all right.
- **Nothing is shown beyond 600 workers.** A bug that only a larger cluster has would have looked the same.
