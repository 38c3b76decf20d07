# The limit on the time of planning refused imports, and jobs that were taken over

**Scripts.** `external-slow-planning-refuses-import`

**Found by.** [A review of the fixes to external files](external-review.md).

**How it showed.** By reading: `stowage import` of 1,000 files in a slow store sends the query that the script's control sees refused with 54000, with advice that it cannot follow. A running job met the same limit when a coordinator that had not seen its files took it over.

**Cause.** [The limit](external-planning-many-files.md) is one of wall time, held for every attempt, and could not be lifted.

**Fix.** It holds only until a job has begun. The refusal names the option `slow_planning`, which lifts it for all three functions, and `import` sends its statement again with that.

**Test.** The script, which stays: it needs a slow store.

A first attempt could still be refused because its coordinator was busy, which was [fixed later](external-busy-machine-refuses-import.md).
