# One small damaged Parquet file stopped every worker

**Scripts.** `external-short-chunk-hangs-workers`

**Found by.** The review before the fixes began.

**How it showed.** A page that ended four bytes beyond its chunk made each worker spin until it was declared dead.

**Cause.** The library's reader loops for ever on such a page, on the threads that also send heartbeats.

**Fix.** `ParquetChunkReader` walks the pages itself and checks each header against the footer. The library only decodes single pages, on its own
pool, and a task that waits for one can be cancelled. The client's import uses the same reader.

**Test.** `DamagedFilesTest.aPageThatEndsBeyondItsChunkIsRefused`. That class also damages nine kinds of Parquet, CSV, gzip and zstd file at random. A
run with `-Ddamaged.files=4000` and a heap of 600 MB read 36,000 files in one process: none hung or ran out of memory, every error named its file, and
no gzip file gave other rows.

**Cost.** We now call classes that the library marks as internal. Neighbouring chunks are no longer fetched in one request. The speed was not
measured.

**On a cluster.** 10,500 queries of randomly damaged files, 1,500 of each kind, ran on three workers. All ended, every error named its file, and no node went down.
Our own Parquet, gzip and zstd files never gave other rows. Plain CSV and DuckDB's Parquet have no checksum, and did in 25 to 51% of the cases.
