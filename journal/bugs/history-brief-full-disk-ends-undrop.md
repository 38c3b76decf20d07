# A disk that was full for seconds ended UNDROP

**Scripts.** `history-brief-full-disk-ends-undrop`

**Found by.** A model that tested backups and history.

**How it showed.** Another program filled one worker's disk for eight seconds, and a dropped table of a few kilobytes was gone.

**Cause.** One reading of free space evicted the oldest versions, whatever they freed.

**Fix.** Only versions that free a worthwhile amount on that worker go. Space that is lost to something else counts after five minutes, or when a job has failed for it. See [fair-eviction.md](../fair-eviction.md).

**Cost.** A write that fills a disk within five minutes now gets its room only by failing and being tried again.

**Test.** `HistoryEvictionTest.aFullDiskEvictsNoHistoryThatIsTinyOrWhoseFilesStay`, and `aDiskThatSomethingElseFillsEvictsOnlyForAJobThatAsks`.
