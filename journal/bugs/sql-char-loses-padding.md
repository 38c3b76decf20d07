# A CHAR(n) lost its padding beside other text and in queries of the catalogs, and a plain VARCHAR was compared with it as TEXT

**Scripts.** `sql-char-loses-padding`

**Found by.** [A review of the fixes to SQL](sql-review.md). Until then it had only been listed as a difference.

**How it showed.** `coalesce(c, 'none')` gave `'ab'` for a CHAR(4), `c = v` was false for a VARCHAR with trailing spaces, and `c = ANY (ARRAY['ab '])` was true.

**Cause.** The length was known for an expression, and not for each value. A plain VARCHAR was stored as TEXT. The strings in an ARRAY had no type.

**Fix.** A CHAR without a length, which is what mixing gives, holds each value with its own spaces, and is trimmed where it is compared, grouped or cast. The first of
CHAR, VARCHAR and TEXT decides the type of a mix, and in a CASE the ELSE comes first, as in PostgreSQL. The interpreter of the catalogs holds every CHAR that way.
A plain VARCHAR has the greatest length. The elements of an ARRAY take one type.

**Test.** The table `mixed` and what follows in `char.sql` of `ScriptsAgreeWithPostgresTest`. One message in `errors.txt` now names the type of ELSE first, as PostgreSQL's does.

**Cost.** A join or grouping by such a mix, or by a BPCHAR column without a length, is on a computed key and reuses no layout. `percentile_disc` and `mode` refuse such a mix.
Format: from cluster version 5 on, `Field.length` is 2147483647 for a plain VARCHAR, also one that CREATE TABLE AS copies. The catalogs still show it as `text`.
