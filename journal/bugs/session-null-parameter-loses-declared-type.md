# A NULL parameter lost its declared type

**Scripts.** `session-null-parameter-loses-declared-type`

**Found by.** A model that tested clients.

**How it showed.** `unnest($1)` failed for a NULL array, and a NULL TEXT became a VARCHAR.

**Cause.** Only values carried those two types.

**Fix.** Both are typed NULLs.

**Test.** `ParameterTypesTest.aNullKeepsItsDeclaredType`
