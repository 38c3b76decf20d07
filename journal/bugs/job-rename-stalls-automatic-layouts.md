# Renaming a table into the place of a join's partner stopped all automatic layouts

**Scripts.** `job-rename-stalls-automatic-layouts`

**Found by.** The review before the fixes began.

**How it showed.** Every round of choosing layouts ended in an ArrayIndexOutOfBoundsException.

**Cause.** A demand for a join was tied to the newest version of its two tables, which an older partner does not change.

**Fix.** It is tied to a hash of all four versions.

**Test.** `StoredJoinTest.theDemandForOneIsForgottenWhenAnOlderTableTakesThePartnersName`.

**Cost.** Demands for stored joins that an earlier release recorded no longer count.
