# The spare places of CREATE TABLE AS made later jobs overflow

**Scripts.** `sql-spare-places-refuse`. [The fix for rounded writes](sql-ctas-rounds-later-writes.md) caused this.

**Found by.** [A review of the fixes to SQL](sql-review.md).

**How it showed.** With `g` a stored sum of 3,148,548,769.50, `g * g` failed with 22003. So did the square of a stored sum of BIGINTs, and
`CREATE TABLE ... AS SELECT sum(a)` of a DECIMAL(38,0) that held 1e30. The fourth power of a stored rate with six places was rounded to 20. All four had been exact.

**Cause.** A product added up the places that its factors only have to spare, which left it 18 or 14 whole digits. A new column took its spare places from
whole digits that were in use.

**Fix.** A product keeps the places that its factors show, and to spare only those of the wider factor if both have some, or else 20. A column gets no more spare places
if its value has some already, or if the statistics of a table that the query reads have a DECIMAL of 1e20 or more.

**Test.** The last statements of `numeric.sql` in `ScriptsAgreeWithPostgresTest`.

**Cost.** If later writes gave a factor more places than its query did, the product may be rounded after 16 places (10 for two sums of BIGINTs), not 20.

**Since then.** [An estimate for each column](sql-huge-column-takes-spare-places.md) has replaced the look at all statistics, and [the remaining refusals](sql-spare-places-refuse.md) have their own entry.
