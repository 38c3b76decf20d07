# An EXECUTE from before the upgrade was finalized cannot be repeated afterwards

**Scripts.** `outcome-execute-key-across-upgrade`, which is open.

**How it showed.** The repeat of `EXECUTE p(7)` under its key got 22023, on a cluster that had been upgraded from 9b87dbd5. It wrote nothing.

**Cause.** From version 5 [the key stands for the arguments' words](outcome-execute-of-now-told-other-job.md), and before it for their values. It lasts for the 24 hours after finalizing.

**Fix.** None has been tried. A fingerprint could keep both digests.
