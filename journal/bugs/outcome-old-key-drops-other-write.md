# Another write under a key of the release before is acknowledged and dropped

**Scripts.** `outcome-old-key-drops-other-write`

**Found by.** [The promise check](../promise-check.md), in seed 924.

**How it showed.** During an upgrade, a coordinator of 9b87dbd5 committed a keyed transaction. One with other COPY rows under that key then got success from a new coordinator, and stored nothing.

**Cause.** It is [the older release's bug](outcome-key-drops-other-write.md), which its keys keep for their 24 hours.

**Why no fix is possible.** That release recorded nothing of a transaction's COPY rows, so a true repeat and another write look the same. Refusing both would give a definite error for rows that were published.

**Test.** The script, which is expected to fail.

**Closed since** by [claiming keys](../key-claims.md). What cannot be shown to be the same now gets 40003. The test is `RecordedClustersTest.loadUnderOldKey`, on a key that the real older release stored.
