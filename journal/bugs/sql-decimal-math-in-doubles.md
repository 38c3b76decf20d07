# Functions of exact numbers rounded their arguments

**Scripts.** `sql-decimal-math-in-doubles`

**Found by.** The review before the fixes began.

**How it showed.** `floor(log(10, 1000))` was 2.

**Cause.** Arguments were cast to DOUBLE first, and a quotient's places were fixed.

**Fix.** A small whole power is an exact product. `DecimalPowers` and the variances read exact arguments and round only the result, which is still a
DOUBLE: a fixed scale would lose more of `exp(-20.0)` than that does. Rounding such a result goes half away from zero, by its first 15 digits. A
quotient below 1e-16 that would be 0 fails with 22003.

**Test.** `numeric.sql` of `ScriptsAgreeWithPostgresTest`; `RandomExpressionTest`, whose reference has the new rule for quotients.

**Cost.** These functions are slower for DECIMALs.
