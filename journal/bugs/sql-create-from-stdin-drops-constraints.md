# CREATE TABLE FROM STDIN forgot its constraints

**Scripts.** `sql-create-from-stdin-drops-constraints`

**Found by.** The review before the fixes began.

**How it showed.** Later INSERTs ignored NOT NULL, VARCHAR(n) and DEFAULT.

**Cause.** It ran as a CREATE TABLE AS, whose fields have none.

**Fix.** That statement now carries the declared fields.

**Test.** `SessionStatementsTest`.
