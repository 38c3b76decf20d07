# The reader of a view could find a hidden row's value from the plans that she got

**Scripts.** None; the review found it.

**Found by.** [A review of the fixes about rights](access-review.md).

**How it showed.** A join of the view under `salary > x` moved 150,000 bytes for one x and none for a larger one, although both matched no row. The point at which
it changed followed the greatest salary, that of a hidden row. `bonus = x` likewise told whether x was frequent among the hidden rows.

**Cause.** The reader's conditions stay above the view, but were estimated from the statistics of the whole table. Every user sees her own jobs' figures.

**Fix.** The optimizer, also when it plans again, sees the tables that the user may read only through views without their least, greatest and most frequent values.

**Test.** `HiddenRowsTest.thePlanDoesNotTurnOnTheGreatestOrTheMostFrequentHiddenValue`.

**Cost.** For such readers, estimates of ranges and of frequent values are coarser, inside the view too, and for any table with a stored join in the same job.
