# After ALTER TYPE, a CHECK read its constants as the new type

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `CHECK (v <> '0.1')` excluded another number once its REAL was DOUBLE PRECISION, and `CHECK (v >= '10')` compared numbers once its VARCHAR was an integer. So did the condition of a unique index.

**Cause.** A condition is stored as its text. PostgreSQL stores the types of its constants and its implicit casts.

**Fix.** `RetypedConditions` binds it with the old and the new types, and casts each string that the two read differently. Casting every string would have changed conditions that needed nothing.
A VARCHAR goes on being used as a TEXT, and a number that becomes an integer goes on being divided as a fraction.

**Test.** `retyped-checks.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** As in PostgreSQL, a TEXT whose CHECK compares it with a string cannot become a number. One ALTER cannot make integers of several columns of a CHECK that divides (0A000).

**What is left.** A model that tested this found that between CHAR and VARCHAR or TEXT, an IN list finds a common type with its column anew, and so counts other trailing spaces than in PostgreSQL.
One of its cases was right before. The list would have to be written as `= ANY` of an array, which has not been tried: `sql-check-list-after-alter-type-compares-spaces-otherwise`.
