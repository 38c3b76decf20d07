# A change of columns makes the system forget a due split (open)

**Found by.** A model that read a change to `GrowingTableScenario`.

**How it showed.** Three seeds of four never reached a split by the system. We first took that for a fault of the scenario.

**Cause.** `FieldAlteration` gives the layout and the data one version, so `OvergrownTableFinder` sees no new rows until the next write.

**Fix.** None has been tried.

**Test.** The script of this name, which is expected to fail.
