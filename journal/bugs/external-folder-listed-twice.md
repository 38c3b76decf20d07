# Two calls with one URL read different files

**Scripts.** `external-folder-listed-twice`.

**Found by.** A review of [the fix for Iceberg tables](external-iceberg-two-snapshots.md).

**How it showed.** Beside a producer, `read_csv('s3://b/in')` and `read_csv('s3://b/in', types => 'k TEXT')` gave different counts in one query.

**Cause.** `ExternalTableResolver` kept opened tables by the text of the call, so each spelling listed the folder anew.

**Fix.** An attempt keeps the files of each canonical URL, and all calls of `read_csv` and `read_parquet` share them.
Different URLs that name the same files needed [a fix of their own](external-overlapping-urls-listed-apart.md).

**Test.** The script, whose store adds a file after each listing.

**Cost.** None.
