# `~a & b` was `~(a & b)`

**Scripts.** `sql-bitwise-not-precedence`

**Found by.** The review before the fixes began.

**How it showed.** `flags & ~1 & ~2` stored a wrong value.

**Cause.** The grammar had the prefix `~` after the infix operators.

**Fix.** It now stands between `+ -` and those.

**Test.** `numeric.sql` of `ScriptsAgreeWithPostgresTest`.
