# The same work is refused as other work (open)

**Scripts.** `outcome-same-work-refused-as-other-work`

**Found by.** A model that tested the fixes to nights and batches.

**How it showed.** A transaction that was cut off before ROLLBACK TO got 22023 when sent again. So did a batch that drops its temporary table, in its own session.

**Cause.** A recoverable error stays in the claim, and becomes the key's failure. In the batch, the name of the dropped table resolves otherwise.

**Fix.** None yet.

**Test.** The script, as an expected failure.
