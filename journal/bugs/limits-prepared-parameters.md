# Prepared statements with many parameters killed the coordinator

**Scripts.** None; it was found by hand, with a coordinator of 500 MB.

**Found by.** [A later attack on the limits of HTTP and sessions](limits-review.md).

**How it showed.** One session sent PREPARE with 30,000 declared types, and the coordinator ran out of heap at the 238th.

**Cause.** PREPARE was charged for its statement only, unlike a Parse message. A described statement also kept the names of all its result's columns.

**Fix.** Its name and parameters are charged, and a statement keeps only a hash of the columns that it announced.

**Test.** `ClientMemoryTest.theParametersOfAPrepareCount`.
