# A night sent DROP INDEX before the statements above it

**Scripts.** `night-drop-index-runs-out-of-order`

**Found by.** A model that tested nights.

**How it showed.** A load with ON CONFLICT DO NOTHING stored duplicates, because the DROP INDEX after it ran first.

**Cause.** Jobs were ordered by the names that they share, and DROP INDEX does not name its table.

**Fix.** `StatementEffect.isKnown` lists the statements whose names tell all that they touch. Any other is a barrier, which no job passes. That costs parallelism around it, a failure before it skips all after it, and files that would have to pass it are refused.

**Test.** `JobDependencyGraphTest.aStatementOfUnknownEffectKeepsItsPlaceAgainstAllOthers`

The script stays too, since it has cases that those tests lack.
