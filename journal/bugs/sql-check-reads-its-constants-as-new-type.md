# After ALTER TYPE, a CHECK read its constants as the new type

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `CHECK (v <> '0.1')` excluded another number once its REAL was DOUBLE PRECISION, and `CHECK (v >= '10')` compared numbers once its VARCHAR was an integer. So did the condition of a unique index.

**Cause.** A condition is stored as its text. PostgreSQL stores the types of its constants and its implicit casts.

**Fix.** The first fix spliced casts into the stored text. It missed IN lists between CHAR and VARCHAR or TEXT (`sql-check-list-after-alter-type-compares-spaces-otherwise`).
A constraint now [keeps the types that it was bound for](../bound-constraints.md).

**Test.** `retyped-checks.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** As in PostgreSQL, a TEXT whose CHECK compares it with a string cannot become a number.
