# Leads on jobs

- **An unrelated job stalled for 62 s while another filled the workers' heaps.** Not reproduced. The five plans that filled the heaps are fixed. A task that is blocked is
  [now copied](job-hung-disk-hangs-job.md) after a minute, also in a stage of one task, and a worker whose collector stops it altogether is declared dead.
- **`DataFileScanner.retainedBytes` left out a file's index.** True by the code, and it is now counted. See `ParquetRoundTripTest.aScanCountsTheIndexThatItKeepsAlive`.
- **`AttemptContext.runSideQuery` did not retry a lost result.** True by the code. It now uses [the reader that recomputes one](job-result-not-recomputed.md). See `LostResultTest`.
- **The crash of a stored join that is read twice could strike `aware` after two stale plans.** It used the same map, and [has the same fix](job-stored-join-self-join.md).
- **`OutputFileLimits` counted partitions.** [Fixed](job-files-not-counted.md).
