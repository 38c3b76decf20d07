# A huge number in any column of a query's tables took the spare places of all its sums

**Scripts.** `sql-huge-column-takes-spare-places`

**Found by.** [A second review of the later fixes](second-review.md).

**How it showed.** Beside a barcode of 22 digits, a stored `sum(price)` refused `total * 1.19` with 22003.

**Cause.** [An earlier fix](sql-spare-places-overflow.md) looked at every column of every table that was read.

**Fix.** `MagnitudeEstimator` follows each new column through the plan, from constants and statistics. A column gives up only the places that ten times its own estimate needs.
A wide type of fewer than 38 digits, such as a BIGINT times a price, now also gets the ten places of a quotient if its estimate leaves them.

**Test.** `parcel_totals` and `costs` in `numeric.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** The estimate is no bound. Where it is too low and a value has more than 22 or 28 whole digits, the statement fails with 22003.
