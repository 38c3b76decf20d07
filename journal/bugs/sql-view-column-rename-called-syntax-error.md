# ALTER VIEW ... RENAME COLUMN was called a syntax error

**Found by.** A model that tested clients and connectors.

**How it showed.** The statement got 42601.

**Cause.** The parser did not know that form, which is valid in PostgreSQL and not supported here.

**Fix.** It is refused with 0A000.

**Test.** `SessionStatementsTest`.
