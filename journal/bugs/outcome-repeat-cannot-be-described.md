# A repeat whose table is gone never gets its first outcome through asyncpg

**Scripts.** `outcome-repeat-cannot-be-described`

**How it showed.** It gets 40003 with the words "has been committed", however often it is sent. Nothing is lost or doubled.

**Cause.** The driver needs the parameters' types before it sends their values, and those are inferred from the table.

**Fix.** None yet. Guessing text makes the driver raise a definite error of its own, which is worse. The catalog would have to keep the types with the key.

**Test.** The script, which is expected to fail.
