# A change of columns made the system forget a due split

**Found by.** A model that read a change to `GrowingTableScenario`.

**How it showed.** Three seeds of four never reached a split by the system. We first took that for a fault of the scenario.

**Cause.** `FieldAlteration` gives the layout and the data one version, so `OvergrownTableFinder` saw no new rows until the next write. ALTER TYPE and REGROUP do the same.

**Fix.** Such a change records in the table's goals that it had gained rows. Setting its bounds clears that. Giving the table two different versions instead was set aside, since much else compares them.

**Test.** `RangeGrowthTest.aSplitThatIsDueOutlastsAChangeThatSetsNoBounds`, which replaces the script, and `aChangeOfColumnsDoesNotUndoBoundsThatWereJustSet`.

**Cost.** One more stored flag, on which no command's outcome depends. A split that was forgotten before still waits for the next write.
