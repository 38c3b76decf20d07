# A member never caught up if the leader's copy of an old segment was damaged

**Scripts.** None.

**Found by.** [A second review of the fixes to storage](storage-second-review.md), by reading.

**How it showed.** Two members had twenty segments, of which the first was damaged on disk. The third member got nothing. No large log is needed, since each term begins a segment and Ratis keeps six in memory.

**Cause.** Ratis restarts a sender that cannot read an entry, for ever, and sends a snapshot only for entries that have been purged.

**Fix.** When a sender has failed, or a transfer to a rejoining member could not read the log, `UnreadableLogReplacer` reads the applied entries. If one is unreadable, it has a snapshot written, and purges the log up to it.

**Test.** `UnreadableLogTest`, for a leader. The transfer without a leader has no test.
