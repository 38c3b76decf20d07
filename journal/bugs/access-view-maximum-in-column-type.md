# The reader of a view could find a hidden row's value from the type of a column

**Scripts.** None; [the hunt](access-hunt.md) found it. The fix of `sql-huge-column-takes-spare-places` caused it.

**Found by.** [A hunt in rights](access-hunt.md).

**How it showed.** She stored `salary * c` from the view with CREATE TABLE AS. The new column had 7 places if a hidden row had a large salary, and more than ten if not, and an error names that number. She chooses `c`, so bisection gives her the greatest salary.

**Cause.** `MagnitudeEstimator` reads the least and greatest values of the tables. Those [were hidden from the optimizer](access-view-statistics-steer-plan.md), but this estimate is made while binding.

**Fix.** For a table that the user may read only through views, it takes the limits of the columns' types.

**Test.** `HiddenRowsTest.norDoTheTypesOfATableThatIsMadeFromTheView`.

**Cost.** Such a reader's computed NUMERIC columns may have fewer spare places, though never fewer than their own values need.
