# A night that was finished on a restored cluster appended twice

**Scripts.** `night-appends-twice-after-cluster-restore`

**Found by.** A model that tested the operator's tools.

**How it showed.** After `stowage restore`, `run --night` applied a done INSERT again and exited with 0.

**Cause.** The restore left out the jobs, with their keys and receipts, although the backup had them.

**Fix.** It brings back the ended jobs, their keys and kept rows, and the job that last changed each table. The writes of transactions that were open count as rolled back. Refusing such a night would have needed the same records.

**Cost.** The new cluster's own jobs from before the restore are forgotten with their keys, as far as the backup has their ids.

**Test.** The script, which also repeats a keyed INSERT.
