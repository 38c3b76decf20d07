# A function keeps transactions from dropping a temporary table (open)

**Found by.** A model that tested the fixes of keys and SQL.

**How it showed.** The COMMIT of such a DROP gets 40001 once any function's body names a temporary table of that name.

**Cause.** Probably the COMMIT's search for new dependents, which takes the function's input for one.

**Fix.** None has been tried.

**Test.** The script of this name, which is expected to fail.
