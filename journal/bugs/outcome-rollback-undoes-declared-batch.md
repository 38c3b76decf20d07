# The rollback of a batch's first part undid its declaration

**Found by.** A model that tested clients and keys, as a lead.

**How it showed.** Without autocommit, `SET job_key_scope = batch` is within the first part. After that part's ROLLBACK the later ones had no key, and a repeat stored them twice.

**Cause.** A ROLLBACK undoes every SET of its transaction.

**Fix.** It leaves this one, once a keyed statement has begun under it.

**Test.** `ResentBatchTest.aBatchThatIsDeclaredInItsFirstPartOutlastsItsRollback`.

**Cost.** Such a connection, too, must RESET its key before it goes back to a pool.
