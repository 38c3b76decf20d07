# A write with a key of its own was taken for a part

**Scripts.** `outcome-lent-key-refuses-newly-keyed-write`

**Found by.** A model that tested declared batches.

**How it showed.** It got 25001 if its key followed it in a pipeline, and 55000 if that came from `set_config`.

**Cause.** The part's key was chosen before the new one was seen.

**Fix.** The rest of the message or pipeline is looked at first.

**Test.** `ResentBatchTest.aWriteThatGetsItsOwnKeyIsNoPart`
