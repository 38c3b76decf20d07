# A few odd texts and casts gave another value than in PostgreSQL

**Scripts.** `sql-odd-texts-differ`. [The second review](sql-second-review.md) found these.

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.** `'abc'::"char"` was `abc`, `(-1)::oid` was -1, and `TIMESTAMP '2024-01-01 10:00 FOOT'` was accepted. MSK was also an hour off in every summer up to 2010.

**Cause and fix.**

- `"char"` and `oid` were cast as TEXT and BIGINT. `CatalogTypeCasts` cuts the one to a byte and wraps the other to 32 bits, in jobs and in queries of the catalogs. A `"char"` beyond ASCII is refused.
- PostgreSQL rounds half a microsecond to even in a clock time and drops it elsewhere, and takes fractions through DOUBLEs. `IntervalParser` now takes the same steps.
- MSK had all the rules of Moscow, and is now its standard time. EST5EDT and its three siblings had those of a city, and now have only the country's.
- An empty path gave the json with the spaces around it. As in PostgreSQL, only those before a scalar stay.
- A DATE or TIMESTAMP skipped whatever looked like a zone. It must now be an abbreviation that PostgreSQL knows, a region, or an offset in range.

**Test.** `odd-texts.sql` of `ScriptsAgreeWithPostgresTest`. It compares EST5EDT only from 1967 on, since before that PostgreSQL's own answer depends on how its zone database was built. `SqlTimeZoneTest` has the earlier years.
