# to_char misread the keywords that it did not know

**Scripts.** `sql-to-char-garbles-patterns`

**Found by.** The review before the fixes began.

**How it showed.** Three in the afternoon was `03:06 A.M.`.

**Cause.** Unknown keywords were copied, or taken apart into shorter ones.

**Fix.** `TimestampFormatter` knows all of PostgreSQL's keywords, modifiers and quoting. Those for zones are refused when the query is bound.

**Test.** `patterns.sql` of `ScriptsAgreeWithPostgresTest`; `errors.txt`.
