# A table became unreadable once its list of files outgrew one message

**Scripts.** `replica-table-outgrows-its-manifest`

**Found by.** The review before the fixes began.

**How it showed.** After one more confirmed INSERT, every statement on the table failed with 54000. The scrubber stopped at it for ever.

**Cause.** The reply to Begin held all files of all inputs. So did the replies to `ReadManifest` and `ListManifests`. A task repeated the bounds of
its interval with each file, and so did lists of repairs.

**Fix.** `ManifestPager` ends a reply at about 8 MB, and `ManifestReader` fetches the rest of the pinned version. The scrubber pages through all live
files by id, which also takes it to those of transactions and backups. A task names each interval once. Repair and the scrubber send no intervals.

**Test.** `LargeManifestTest`. The script stays in `scripts/bugs`, since it also covers the messages to workers.

**Cost.** A job whose inputs have more than about 20,000 files makes further calls to the catalog. Cluster version 5 adds `Begun.unread`, the queries
`ReadFirstManifestPage`, `ReadNextManifestPage` and `ListLiveFiles`, and numbered intervals in tasks. A table that is too large for version 4 can be
read once the upgrade has been finalized.
