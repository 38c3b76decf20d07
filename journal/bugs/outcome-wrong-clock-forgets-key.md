# A coordinator whose clock was a day ahead did not know a repeat

**Scripts.** `outcome-wrong-clock-forgets-key`

**Found by.** The review before the fixes began.

**How it showed.** It ran the writes of a committed transaction in earnest, and answered 42P01.

**Cause.** It searched the history back from its own time.

**Fix.** The command `FindKeyHolder` asks the store of keys, at the catalog's time. Before cluster version 5 the history is searched back from its
newest job.

**Test.** `KeyOutcomesTest.aCoordinatorWhoseClockIsADayAheadKnowsARepeat`, and for a clock that is behind
`theCatalogsClockAloneSaysWhetherAKeyHasExpired`.

**Cost.** `FindKeyHolder` is new in cluster version 5, and costs a keyed transaction one log entry.
