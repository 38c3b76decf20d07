# A repeat whose table was gone never got its first outcome through asyncpg

**Scripts.** `outcome-repeat-cannot-be-described`

**Found by.** [A review of the fixes to outcomes](outcome-review.md).

**How it showed.** It got 40003 with the words "has been committed", however often it was sent. Nothing was lost or doubled.

**Cause.** The driver needs the parameters' types before it sends their values, and those are inferred from the table.

**Fix.** The types that a client was told are kept with the key, also for each write of a transaction, and a repeat is told the same. So it also encodes its values alike
if the table has been replaced by one with other types.

**Test.** `KeyOutcomesTest.aRepeatIsToldTheTypesThatItsParametersHad`. The script stays, since only it has the driver.

**Cost.** `SubmissionFingerprint.parameter_types` is new in cluster version 5. Describing a keyed write whose types are open takes one more entry in the catalog's log.
A key keeps 1,000 characters of types, or about 300 parameters. A repeat with more, or whose first sending declared its types, still gets 40003 from Describe if its table is gone.
