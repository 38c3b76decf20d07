# A small worker ran out of memory in a COPY of long rows beside a spill

**Found by.** [A long run of `bench hostile`](../long-runs.md#the-byte-bound-and-hostile-uses-of-the-newer-features).

**How it showed.** With `--seed 41`, episodes 88, 91 and 92 overlap: a GROUP BY with 109 aggregates, a table of 17,375 partitions, and a COPY of rows of 4 MB. A worker of 300 MB ran out of memory, and survived.

**Cause.** We had blamed the spill. In heap dumps its tasks held about 75 MB of a pool of 87, in a heap of 175. These were not counted:

- Two loads of COPY's chunks held 37 MB that nothing counted. A chunk had two rows, and each load had several copies of one.
- In a like workload, the states of aggregates grew by half before that was asked for. Four tasks held 94 MB of a pool of 87.
- The tasks of the 17,375 partitions took about 20 MB.

**Fix.** A load reserves five times its chunk, and loads wait until they fit a third of the pool (`CopyLoadBudget`). A long record begins a chunk of its own. An aggregation reserves the growth of its states beforehand.
With three times the chunk, and the chunks as they were, the run still ran out of memory.

The descriptions of tasks, and messages that are arriving, still count in no pool. They have the half of the heap that operators do not get.

**Test.** `CopyLoadBudgetTest`, `TextCopyInputSplitterTest.aLongRecordThatDoesNotFitBeginsTheNextRange` and `AggregateOperatorsTest.aTableForeseesTheGrowthOfItsStates`. Six variants of a script with only COPY and GROUP BY
never filled a real heap, so none is kept. `./stowage bench hostile --seed 41 --first 82 --episodes 12` passed four times of four.

**Cost.** A worker of 300 MB parses one chunk at a time, and one of 768 MB four. An aggregation that is within a third of its memory may spill a little sooner. Neither was timed.
