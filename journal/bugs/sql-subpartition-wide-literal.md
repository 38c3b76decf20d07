# A large constant broke the pruning of subpartitions

**Scripts.** `sql-subpartition-wide-literal`

**Found by.** The review before the fixes began.

**How it showed.** XX000 for `code IN (7, 100000000000000000000)`.

**Cause.** The constant was labelled with a type that could not hold it.

**Fix.** Such a constant is left out, since no row equals it.

**Test.** `numeric.sql` of `ScriptsAgreeWithPostgresTest`.
