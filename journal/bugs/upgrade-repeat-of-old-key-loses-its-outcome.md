# The repeat of a key of version 5 does not get the first answers

**Scripts.** `upgrade-repeat-of-old-key-loses-its-outcome`, which is still open.

**Found by.** A model that tested upgrades.

**How it showed.** Within a day of the upgrade, a repeated transaction reports 0 rows, and the later pages of a repeated batch get 40003. Nothing runs twice.

**Cause.** Version 5 kept no row counts with a key, and ran a batch's later pages without one.

**What is left.** This was read from the code, and nothing was built. No stored record ties those later pages to the key, so success would be a guess that could drop rows, and 40003 is the true answer.
The counts could be looked up among the transaction's jobs, while the job history has them.
