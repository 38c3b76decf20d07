# A DECIMAL column of CREATE TABLE AS rounded later writes

**Scripts.** `sql-ctas-rounds-later-writes`

**Found by.** The review before the fixes began.

**How it showed.** After `CREATE TABLE q AS SELECT 0.0 AS d`, `UPDATE q SET d = 0.25` stored 0.3.

**Cause.** The column got the narrowest type of its expression, and nothing recorded that the user had not written that scale.

**Fix.** The binder carries a `TypeDetail` with each expression. A DECIMAL without a declared scale becomes a column of 38 digits with 16 places (10 for a sum of BIGINTs) and `fewestPlaces`. Writes to it use `EXACT_CAST`, which fails with 22003 rather than round. Results and casts to text drop the zeros
beyond `fewestPlaces`, so 30.15 still shows as 30.15.
`stowage export` to a local file counts the places that such a column shows, in one more pass, and gives the file that scale. Widening a column only when a write needs it was rejected: files, statistics, bounds and hashes
all depend on the scale.

**Test.** `numeric.sql` of `ScriptsAgreeWithPostgresTest`. The benchmark's `StowageSystemUnderTest.columns` told quotients from exact columns by their
scale; it now asks for the places that a column shows, so that sums are still checked exactly.

**Cost.** Such columns take 16 bytes in memory and in exchanges. A table that is grouped by a computed DECIMAL no longer records that partitioning,
since the key is rescaled. Whole digits end at 22 or 28. Format: `Field.padded` and `Field.fewest_places` (version 5), `fewest_places` in requests for
result pages, and the functions `EXACT_CAST`, `JSON_KEY`, `LOG` and `REFUSE` in plans. Columns made before version 5 cannot be told from declared ones, and
still round. [Those of new Iceberg tables no longer do](sql-old-and-iceberg-columns-round.md).
