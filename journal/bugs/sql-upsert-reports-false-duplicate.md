# ON CONFLICT DO UPDATE reported a duplicate that would never exist

**Scripts.** `sql-upsert-reports-false-duplicate`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** 23505, if it moved a key that was proposed twice, or a row conflicted only in a second arbiter.

**Cause.** All proposed rows are joined at once with the old ones, on the first arbiter.

**Fix.** Both cases get 0A000, and only if such rows occur. Running them would take a round for each row.

**Cost.** An upsert that sets a column of its arbiter has one more window.

**Test.** `SessionStatementsTest.anUpsertThatNeedsItsRowsOneByOneIsNotCalledADuplicate`.
