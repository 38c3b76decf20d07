# `substring` described a pattern as an integer

**Scripts.** `session-substring-takes-integer-parameter-for-pattern`

**Found by.** A model that tested clients.

**How it showed.** `substring(code, $1, $2)` took 4 and 3 from asyncpg, and gave NULL.

**Cause.** The form was chosen by whether the parameters had a text, which they lack while they are described.

**Fix.** Arguments without a type are always a pattern, as in PostgreSQL.

**Test.** `ParameterTypesTest`
