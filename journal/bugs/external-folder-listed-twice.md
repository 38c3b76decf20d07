# Two calls with one URL read different files

**Scripts.** `external-folder-listed-twice`, and `external-overlapping-urls-listed-apart`, which is open.

**Found by.** A review of [the fix for Iceberg tables](external-iceberg-two-snapshots.md).

**How it showed.** Beside a producer, `read_csv('s3://b/in')` and `read_csv('s3://b/in', types => 'k TEXT')` gave different counts in one query.

**Cause.** `ExternalTableResolver` kept opened tables by the text of the call, so each spelling listed the folder anew.

**Fix.** An attempt keeps the files of each canonical URL, and all calls of `read_csv` and `read_parquet` share them.

**What stays open.** Two different URLs that name the same files, such as a folder and a glob in it, are still listed one after the other. No fix was tried in code.
Laying the first listing over the second could mix the files of two COPYs, and refusing a difference would fail jobs beside any producer.
A fix must know all URLs of a job before it lists any, but binding opens them one by one.

**Test.** The first script, whose store adds a file after each listing.

**Cost.** None.
