# A parameter was read as its column's new type

**Scripts.** `session-parameter-loses-its-first-type`

**Found by.** A model that tested clients.

**How it showed.** After ALTER COLUMN TYPE, TRUE was stored as `t` beside `true`.

**Cause.** A parameter without a declared type was always passed on as text.

**Fix.** One that was described as a BOOLEAN, REAL or DOUBLE is read as that, and then cast. The other types followed in [client-prepared-timestamp-is-cut-to-date](client-prepared-timestamp-is-cut-to-date.md).

**Test.** `ParameterTypesTest`
