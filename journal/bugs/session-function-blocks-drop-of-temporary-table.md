# A function kept transactions from dropping what it names

**Found by.** A model that tested the fixes of keys and SQL, for temporary tables.

**How it showed.** The COMMIT got 40001 however often it was sent, if the transaction dropped or renamed any table or function that a function's body names. So did one that renamed a function whose table had gone.

**Cause.** A function refers to its inputs by name, and a view by id. A dropped object has no id, so `TransactionCommitter` looked for its dependents by name, and found the functions. It also required every input of a changed function.

**Fix.** From `LOOSE_FUNCTIONS_VERSION` a COMMIT asks nothing of a function's inputs, as a statement under autocommit never did. A function still needs its schema, and must not call itself.

**Test.** `SchemasAndViewsTest.whatAFunctionNamesKeepsNoTransactionFromCommitting`, in place of the script of this name, and `aFunctionStillNeedsItsSchemaAndAViewItsFunction`.

**Cost.** None.
