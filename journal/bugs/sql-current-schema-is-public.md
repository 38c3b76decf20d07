# current_schema() was always public in a job

**Scripts.** `sql-current-schema-is-public`

**Found by.** The review before the fixes began.

**How it showed.** It ignored the search path once the statement read a table.

**Cause.** It was defined as a literal.

**Fix.** It comes from the statement's `NameResolution`, also within a view. A statement under a search path is resolved even if all its names are
qualified.

**Test.** `SessionStatementsTest`.

**Cost.** One more call of the catalog for such a statement.
