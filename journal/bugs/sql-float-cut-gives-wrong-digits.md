# A float from asyncpg that is rounded to over 19 digits has wrong ones

**Scripts.** `sql-float-cut-gives-wrong-digits`

**Found by.** A tester who tried to break [the fix for such floats](sql-asyncpg-float-beside-numeric-fails.md), which caused it. The old bug was worse, since it refused nearly every float.

**How it showed.** With the float 0.1, `wide > $1` missed a row whose value had 21 places, and `round($1::numeric, 24)` ended in other digits than in PostgreSQL.

**Cause.** The float's exact value was cut to 20 digits, whatever stood beside it.

**Attempt.** It now keeps one place more than the other operand has, so comparisons are right. A cast has no such operand, and does not know what is done with its result, so the rounding stays open.
So do the last digits of a product. Where the further place makes more than 38 digits, the comparison is refused, as a second tester found.

**Test.** `beside_wide` in `prepared.sql` of `ScriptsAgreeWithPostgresTest`, and the script, which is expected to fail.

**Closed later** by [giving each value its own scale](../numeric-arithmetic.md). The script's cases are now in `numeric-digits.sql`, `ScriptsAgreeWithPostgresTest` and `asyncpg_client.py`.
