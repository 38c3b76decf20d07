# A committed transaction gets a definite error if its repeat fails before its key has arrived

**Scripts.** `outcome-late-key`

**How it showed.** `BEGIN`, `CREATE TABLE u`, `SET job_key`, `COMMIT`, each a message, gets 42P07 when it is sent again.

**Cause.** Until the key arrives, a repeat is exactly what a new transaction without a key would send, for which 42P07 is right.

**Fix.** None is possible for separate messages, since the two cannot be told apart. Within one simple-query message the key is looked ahead for. The steps before one Sync
could be treated likewise, but are not. For the same reason, such a repeat's writes to temporary tables are lost if it also wrote a published table before its key.

**Test.** The script, which is expected to fail.
