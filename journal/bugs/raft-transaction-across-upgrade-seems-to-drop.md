# A transaction that was open while the upgrade was finalized seemed to drop every table that it had changed

**Scripts.** None. It was found by reading, and shown on a cluster that was upgraded from 9b87dbd5.

**Found by.** [A hunt in the catalog](catalog-hunt.md).

**How it showed.** A transaction inserted into `t`, `stowage upgrade --finalize` ran, and the transaction committed. Another session's temporary view of `t` then failed for good with 42703.
If a view of `t` had been published meanwhile, the COMMIT failed with 40001.

**Cause.** From version 5, COMMIT takes an object for dropped if none of the transaction's drafts has it as its ancestor. Drafts of version 4 have no ancestor.

**Fix.** The command that raises the version gives one to each draft that has a copy of a published object. A table that has only had rows appended is known through its renames.
Any other copy stands for the object whose name it has, as at version 4. At first all did, and after renames on both sides of the upgrade another session's temporary view read the wrong table or failed with 42703.

**Test.** `TransactionAcrossUpgradeTest.theTableIsNotTakenForDropped`, and `RenamesAcrossUpgradeTest`.
