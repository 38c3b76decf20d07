# A float from asyncpg failed beside any NUMERIC

**Scripts.** `sql-asyncpg-float-beside-numeric-fails`

**Found by.** A tester who tried to break [the fix for `round`](sql-asyncpg-round-refuses-float.md).

**How it showed.** With the float 1.19, `price < $1`, `price * $1` and `$1::numeric` got 22003, and `div($1, 1)` got 0A000. PostgreSQL and 9b87dbd5 answer.

**Cause.** The driver sends the float's exact value, of about 50 digits. The release before rounded that to the other operand's scale, and a later fix refused what it could not hold.

**Fix.** Such a text, if it is exactly a double, keeps 20 digits, or [more beside a longer number](sql-float-cut-gives-wrong-digits.md), of which the last is never 0 or 5. It then compares with every shorter number, and rounds to it, as the whole value does. Any other is still refused.

**Test.** `of_float` in `prepared.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** What is computed from it has [only those 20 digits right](sql-last-digits-differ.md). A plain NUMERIC column [still refuses](sql-numeric-refusals-remain.md) more than 16 places.
