# An error within a CHECK quoted a stored value to a user who may only UPDATE

**Scripts.** `access-check-error-quotes-hidden-value`

**Found by.** A model that tested rights.

**How it showed.** An UPDATE changed the guard of a cast in a CHECK, a unique index or the subpartitioning, and 22P02 showed the text of another column.

**Cause.** Only the violations themselves left their values out.

**Fix.** `StoredValueGuard` replaces the message of a data error in a change of such a table's rows, unless the user may read it. The SQLSTATE stays.

**Cost.** Such a user also gets the general message for an error in her own expression, if it arises while the job runs.

**Test.** `RowChangeRacesAndRightsTest.aTablesOwnExpressionQuotesAStoredValueOnlyToAReader`.
