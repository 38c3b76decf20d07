# After ALTER TYPE, a CHECK read its constants as the new type

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `CHECK (v <> '0.1')` excluded another number once its REAL was DOUBLE PRECISION, and `CHECK (v >= '10')` compared numbers once its VARCHAR was an integer. So did the condition of a unique index.

**Cause.** A condition is stored as its text. PostgreSQL stores the types of its constants and its implicit casts.

**Fix.** `RetypedConditions` binds it with the old and the new types, and casts each string that the two read differently. Casting every string would have changed conditions that needed nothing.
A VARCHAR goes on being used as a TEXT, and a number that becomes an integer goes on being divided as a fraction.

**Test.** `retyped-checks.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** As in PostgreSQL, a TEXT whose CHECK compares it with a string cannot become a number. One ALTER cannot make integers of several columns of a CHECK that divides (0A000).
