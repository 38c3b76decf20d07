# Iceberg's catalogs, delete files and commits

All options here were weighed by reasoning, and none by measurement.

## A catalog is an option of a location
A separate `CREATE CATALOG` would need its own commands, grants, masking of secrets and part of the snapshot, and a table's files would still need a location.
It would also leave a hole: a table's metadata names arbitrary paths, so whoever can write to the catalog could have Stowage read any file that
some location reaches. With the catalog as options of one location, its grants and masking apply as they are, and Iceberg's library gets a
`FileIO` over that location's store, which refuses every other path. That also saves `iceberg-aws` and a second S3 client. The price is one location
for each bucket, and no use of credentials that a REST catalog hands out.

A connection is opened for each use and not pooled. Planning a join of two tables took about 45 ms with SQLite, and 170 ms with a PostgreSQL login for
each, on a busy machine. A pool would have to notice changed credentials, and be closed while no job uses it.

## The library stays on coordinators
It reads the manifests, and hands workers plain values: files, buckets, delete files. Its own readers would bring Hadoop's Parquet to 600 workers and return
rows one by one. So workers apply deletes themselves. Positions become a bitmap for each data file. Equality deletes are an anti join by our own
hash join, which keeps the file's order and spills. A delete file that covers many data files is read once for each; a cache is the obvious next step.

Manifests are read after the query is bound, when its filters are known. The layout is what the selected files share, so one old file without buckets
spoils only the queries that need it.

## Committing once
The commit is in another system's catalog, so our log cannot make it atomic with the job's outcome.

| Option | Why not |
|---|---|
| Record the job as done, then commit | A crash between the two loses confirmed rows. |
| Commit, and look for the job's snapshot before a retry | A paused coordinator may commit between another's look and its commit. |
| Name the snapshot by the job's key | A key may be used again after a day. Tomorrow's load would be skipped without a word. |
| **Name it by the submission's token, and make "no snapshot has this name" a condition of the commit** | Iceberg checks the condition again whenever it retries on newer metadata. |

A commit without an answer is simply repeated. Until one is confirmed, no later refusal counts as failure, the client is told 40003, and no file is deleted.
The library may not delete metadata at all: it cleans up after a commit that it believes failed, which can be the repetition of one that succeeded.
`IcebergWriteTest` loses answers, pauses a coordinator on either side of its commit while another takes over, and races appends and creations.

Rows are routed by the bucket and sorted by their other partition values, in the plan, so a writer has two files open at most. A file for each partition
would need no sort, but 32 MB for each of perhaps a thousand days.

## What failed
- The tests passed with a JDBC catalog, and a real coordinator had no PostgreSQL driver: the gateway's test dependency on it hid ours. Only a run by hand showed
  it. The automated tests use SQLite.
- The first test of a lost answer could not fail, because the server had sent the answer before the test threw it away. The test of a commit
  that stays in doubt showed that.
- Spark's SQL never writes equality deletes. The test commits files that Spark wrote as such, through Iceberg's API, and Spark's reading is the reference.
