# CREATE INDEX failed under a search path

**Scripts.** `sql-create-index-search-path`

**Found by.** The review before the fixes began.

**How it showed.** XX000.

**Cause.** The query that checks its columns had no text to parse again.

**Fix.** It has one.

**Test.** `SessionStatementsTest`.
