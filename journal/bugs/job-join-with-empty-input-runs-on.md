# A join with an empty input still computed its other one

**Scripts.** `job-join-with-empty-input-runs-on`

**Found by.** The review before the fixes began.

**How it showed.** A count of zero took minutes on a table of seven rows.

**Cause.** Every stage ran once its inputs were ready.

**Fix.** `NeedlessFragmentFinder` finds the stages whose rows could only meet an output that is known to be empty, and they get no tasks. The naive plan skips
nothing, so the byte bound keeps its meaning. A stage that starts in the same wave as the empty one still runs to its end.

**Test.** `SmallQueriesTest.aStageWhoseRowsCouldOnlyMeetAnEmptyInputIsNotRun`.
