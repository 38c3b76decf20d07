# A correlated IN list counted a text's trailing spaces beside a CHAR

**Found by.** A model that tested clients and connectors.

**How it showed.** `c IN (outer_char, outer_text)` had another answer than in PostgreSQL.

**Cause.** Only the list's constants became CHARs. In PostgreSQL, so does all that reads no row of the query.

**Fix.** An outer query's values are treated as constants are.

**Test.** `char.sql`, against PostgreSQL.
