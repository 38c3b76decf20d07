# A few odd texts and casts give another value than in PostgreSQL

**Scripts.** `sql-odd-texts-differ`, which is open. [The second review](sql-second-review.md) found these, and no fix has been tried.

- `"char"` and `oid` are cast as TEXT and BIGINT (`PgType.castTarget`), so nothing is cut to one byte or wrapped to 32 bits.
- PostgreSQL rounds half a microsecond to even in `00:00:00.0000015` and down in `0.0000015 s`. `IntervalParser` has one rule.
- MSK and EST5EDT take the rules of Moscow and New York, which have local mean time before 1900.
- An empty path gives the json as it was written, with the spaces around it.
- A DATE or TIMESTAMP skips any word of three or four letters that ends in T, since only some of PostgreSQL's abbreviations are known here.

The review also met a backslash as the last byte of a COPY, one empty capture among 9,000 regular expressions, and a user's table named `pg_class`, which is refused. The script has none of these.
