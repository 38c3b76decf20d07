# NUMERIC without a scale dropped digits

**Scripts.** `sql-plain-numeric-drops-digits`

**Found by.** The review before the fixes began.

**How it showed.** A plain NUMERIC column stored 0.000000000012 as 0, `1e-16::float8::numeric` was 0, and two literals of 42 digits were equal.

**Cause.** Plain NUMERIC was DECIMAL(38,10) or, in a cast, DECIMAL(38,15), and rounded like them. A long literal became a DOUBLE.

**Fix.** As in [sql-ctas-rounds-later-writes](sql-ctas-rounds-later-writes.md): INSERT, UPDATE, COPY, DEFAULT and casts keep the digits or fail with
22003. `round(x::numeric, n)` and a further cast to a scale round `x` directly, and so never fail for that. A literal that neither a DECIMAL nor a
DOUBLE holds is refused, and so is a NUMERIC parameter of more than 38 digits.

**Test.** `numeric.sql` of `ScriptsAgreeWithPostgresTest`; `meanings.txt` and `errors.txt` of `SqlCaseFilesTest`; `SessionStatementsTest`.

**Cost.** A new plain NUMERIC column has 22 whole digits, not 28, so that it can take a quotient. `x::numeric` of a DOUBLE fails from 1e18, and below
1e-6 if all its 15 digits are needed.
