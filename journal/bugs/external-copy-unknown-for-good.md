# A short outage of the store left a COPY's key at 40003 for ever

**Scripts.** `external-copy-unknown-for-good`

**Found by.** The review before the fixes began.

**How it showed.** The folder also kept `_INCOMPLETE`.

**Cause.** 40003 was recorded as the outcome, and nobody looked at the store again.

**Fix.** The client still gets 40003, but the job stays unfinished, and its owner goes on settling it. [Publishing](../external-output.md#publishing)
has the protocol.

**Test.** The script, which stays because it takes a store down. `IcebergWriteTest.aJobThatEndsWithItsCommitInDoubtIsRecordedSo` asserted the old
behaviour, and became `aJobWhoseCommitIsInDoubtEndsWhenTheCatalogIsBack`.
