# The repeat of a key of version 5 does not get the first answers

**Scripts.** `upgrade-repeat-of-old-key-loses-its-outcome`, which is still open.

**Found by.** A model that tested upgrades.

**How it showed.** Within a day of the upgrade, a repeated transaction reports 0 rows, and the later pages of a repeated batch get 40003. Nothing runs twice.

**Cause.** Version 5 kept no row counts with a key, and ran a batch's later pages without one.

**Fix.** `ReplayedRowCounts` takes the counts from the transaction's jobs. If the history has lost one, the COMMIT gets 40003 with "has been committed", so that a 0 is not taken for the answer.

**Test.** The script asserts the count, and so breaks if that is wrong.

**Cost.** Such a repeat reads its user's job history once.

**What is left.** No fix is possible for the later pages. Nothing that version 5 stored ties them to the key, and an ended job has lost its parameters. An equal job may be another client's, so success could drop rows, and running could double them.
Version 5 said so itself: "A batch ends at its Sync", and its own repeat stored the later pages again.
