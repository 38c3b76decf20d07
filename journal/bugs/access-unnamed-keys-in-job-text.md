# A key without a name in a query of files stayed in system.jobs

**Scripts.** `access-unnamed-keys-in-job-text`

**Found by.** [A review of the fixes about rights](access-review.md).

**How it showed.** `read_csv('s3://b/day.csv', 'id', 'key')`, the same with `read_parquet`, and `read_csv('s3://id:' || 'key' || '@b/day.csv')` failed with 22023, and `sql_text` kept the key.

**Cause.** A credential was known by the word before it, or by a whole URL in one string. These texts have neither, and they parsed.

**Fix.** The parser now says what such a function may have, and not what it may not: URLs without a user, and its own options (`FileFunctionArguments`). Everything else failed anyway, and now
does not parse. Of a text that does not parse, nothing is kept after such a function or the `://` of any URL, and no later string is quoted in the error.

**Test.** Twelve more statements in `LocationsTest.credentialsShowNowhere`.

**Cost.** Less is kept of such a text. Under overload, a write that names files is parsed before it is refused. A string that a query uses as a value or as part of a path is kept, whatever it is.
