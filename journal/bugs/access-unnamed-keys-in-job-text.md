# A key without a name in a query of files stays in system.jobs

**Scripts.** `access-unnamed-keys-in-job-text`

**How it showed.** `read_csv('s3://b/day.csv', 'id', 'key')`, the same with `read_parquet`, and `read_csv('s3://id:' || 'key' || '@b/day.csv')` failed with 22023, and `sql_text` kept the key.
CREATE LOCATION does not show it: ten failing forms, with unnamed keys, expressions and wrong first words, left nothing in `system.jobs`.

**Cause.** A credential is known by the word before it, or by a whole URL in one string. These texts have neither, and they parse.

**Fix.** None; the bug is open. [Named keys and whole URLs are cut](access-keys-in-job-text.md). An unnamed key looks like any other string.
Cutting the text of every query whose table function has a wrong argument has not been tried.

**Test.** The script, which is expected to fail.
