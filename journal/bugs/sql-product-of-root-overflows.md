# A product of a root overflowed at 1e15, and a variance could not be stored in a plain NUMERIC

**Scripts.** None. [The later review](sql-later-review.md) found them. [Exact roots](sql-last-digits-differ.md) and [the check of writes](sql-plain-numeric-drops-digits.md) had caused them.

**Found by.** [A review of the later fixes to SQL](sql-later-review.md).

**How it showed.** `sum(sqrt(n) * amount)`, a correlation written by hand, and `INSERT INTO t SELECT stddev(rate)` failed with 22003. All had worked in the release before.

**Cause.** A root has up to 25 places for the sake of tiny values, and its products kept them. A variance, power or logarithm is a DOUBLE here, and a write took its last digits for data.

**Fix.** A product of a rounded number keeps more than 16 places only if it shows them or has room for them. A write rounds such a DOUBLE as it does a quotient, and still fails if it would vanish.

**Test.** `turnover` and `spreads` in `numeric.sql` of `ScriptsAgreeWithPostgresTest`; `SessionStatementsTest`.
