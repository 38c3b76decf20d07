# Bugs
Each entry says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. Some older ones name tests that have since been renamed, or removed with rolling upgrades or other code.
[The known issues](../../README.md#known-issues) are those that are still open, and the journal lists [the other open problems](../README.md#open-problems).
[The promise check](../promise-check.md) records the runs that look for more.

## Found at 8d2475ac8 or since
- [`access-date-trunc-fails-on-hidden-row`](access-date-trunc-fails-on-hidden-row.md). `date_trunc` failed on a hidden row, and so told of it.
- [`access-directory-certificate-signature-unchecked`](access-directory-certificate-signature-unchecked.md). A directory's certificate passed without its authority's signature.
- [`access-directory-on-loopback-host-name-unchecked`](access-directory-on-loopback-host-name-unchecked.md). At a loopback address, a directory's certificate could name any host.
- [`access-owner-to-escapes-stored-bytes-limit`](access-owner-to-escapes-stored-bytes-limit.md). OWNER TO escaped `max_stored_bytes`.
- [`access-postgres-location-user-shown-in-errors`](access-postgres-location-user-shown-in-errors.md). An error of PostgreSQL showed a location's `user`.
- [`audit-held-insert-loses-last-character`](audit-held-insert-loses-last-character.md). The audit cut the last character of a held INSERT.
- [`audit-truncate-drops-files-of-unfinished-drain`](audit-truncate-drops-files-of-unfinished-drain.md). TRUNCATE of the audit gave up files of an unfinished drain.
- [`audit-wrong-clock-drops-records`](audit-wrong-clock-drops-records.md). A wrong clock dropped new records from the audit.
- [`backup-catalog-restore-breaks-repeatable-read`](backup-catalog-restore-breaks-repeatable-read.md). A snapshot saw every commit after a restore of the catalog.
- [`backup-catalog-restore-closes-history-to-grantees`](backup-catalog-restore-closes-history-to-grantees.md). A restore of the catalog closed the new history to grantees.
- [`backup-older-catalog-loses-audit-unseen`](backup-older-catalog-loses-audit-unseen.md). An older catalog lost a file of the audit unseen.
- [`backup-refused-for-postgres-location`](backup-refused-for-postgres-location.md). A granted PostgreSQL location refused backups.
- [`batch-counts-follow-other-random-values`](batch-counts-follow-other-random-values.md). A batch's row counts followed other random values than its rows.
- [`batch-held-rows-exceed-size-of-plan`](batch-held-rows-exceed-size-of-plan.md). Held rows were together too large for one plan.
- [`batch-held-rows-exhaust-coordinator`](batch-held-rows-exhaust-coordinator.md). Rows that were to be held filled the coordinator.
- [`batch-of-long-statement-exhausts-coordinator`](batch-of-long-statement-exhausts-coordinator.md). A batch of a long statement filled the coordinator.
- [`catalog-failed-command-makes-members-differ`](catalog-failed-command-makes-members-differ.md). After a command had thrown, a restarted member differed from the others.
- [`copy-bad-line-with-inch-mark-invents-rows`](copy-bad-line-with-inch-mark-invents-rows.md). A bad line with an inch mark invented rows.
- [`copy-empty-rows-drops-empty-texts`](copy-empty-rows-drops-empty-texts.md). COPY with EMPTY_ROWS false dropped rows of empty texts.
- [`copy-inch-marks-merge-rows`](copy-inch-marks-merge-rows.md). COPY from a URL merged the rows between two inch marks.
- [`csv-copy-from-url-guesses-values`](csv-copy-from-url-guesses-values.md). COPY from a URL guessed as `read_csv` does.
- [`csv-date-without-leading-zero-becomes-day-number`](csv-date-without-leading-zero-becomes-day-number.md). A date without its first zero became a day number.
- [`csv-delivery-slot-read-as-zone`](csv-delivery-slot-read-as-zone.md). The end of a delivery slot was read as a zone.
- [`csv-folder-partitioned-by-empty-text-is-unreadable`](csv-folder-partitioned-by-empty-text-is-unreadable.md). A folder that was partitioned by an empty text could not be read.
- [`csv-last-row-of-a-category-refused-as-total`](csv-last-row-of-a-category-refused-as-total.md). A last row of the brand Total was refused.
- [`csv-one-stray-point-multiplies-column`](csv-one-stray-point-multiplies-column.md). One stray point multiplied a column by a thousand.
- [`csv-own-row-of-nulls-is-dropped`](csv-own-row-of-nulls-is-dropped.md). A row of only NULLs was dropped from a CSV file that COPY had written.
- [`csv-padded-number-loses-its-point`](csv-padded-number-loses-its-point.md). A padded number lost its point.
- [`csv-total-after-another-total-is-a-row`](csv-total-after-another-total-is-a-row.md). A total after another total was loaded as a row.
- [`csv-total-beside-currency-doubles-sum`](csv-total-beside-currency-doubles-sum.md). A total beside its currency was loaded as a row.
- [`dbt-contract-cuts-text`](dbt-contract-cuts-text.md). A contract of dbt cut texts off.
- [`dbt-grants-not-revoked-from-teams-table`](dbt-grants-not-revoked-from-teams-table.md). A reader who was taken out of a dbt model's grants kept them.
- [`dbt-incremental-fails-when-text-widens`](dbt-incremental-fails-when-text-widens.md). An incremental model of dbt failed for good once a text was widened.
- [`dbt-incremental-in-unquoted-schema-fails-second-run`](dbt-incremental-in-unquoted-schema-fails-second-run.md). An incremental model of dbt in an unquoted schema failed its second run.
- [`dbt-microbatch-deletes-other-days-rows`](dbt-microbatch-deletes-other-days-rows.md). A dbt microbatch deleted rows of the neighbouring day.
- [`dbt-microbatch-ignores-its-predicates`](dbt-microbatch-ignores-its-predicates.md). A microbatch of dbt deleted rows that its predicates protected.
- [`dbt-snapshot-fails-on-new-column`](dbt-snapshot-fails-on-new-column.md). A snapshot of dbt with `hard_deletes: new_record` failed on a new column.
- [`dbt-snapshot-loses-row-that-comes-back`](dbt-snapshot-loses-row-that-comes-back.md). A snapshot of dbt lost a row that came back.
- [`dbt-unchanged-view-keeps-old-star`](dbt-unchanged-view-keeps-old-star.md). A view of dbt kept the former meaning of an inner `*`.
- [`dbt-unchanged-view-reads-swapped-out-table`](dbt-unchanged-view-reads-swapped-out-table.md). A view of dbt went on reading a table that was swapped out.
- [`dbt-view-is-probed-before-its-header`](dbt-view-is-probed-before-its-header.md). A view of dbt could not call a function of its header.
- [`dbt-views-under-one-view-fail-each-other`](dbt-views-under-one-view-fail-each-other.md). Views of dbt under one view failed each other.
- [`erasure-misses-given-up-disk`](erasure-misses-given-up-disk.md). An erasure did not name a disk that a worker had given up.
- [`erasure-misses-retired-worker`](erasure-misses-retired-worker.md). An erasure did not name a drained worker that still had the rows.
- [`external-decimal-bounds-of-polars-drop-rows`](external-decimal-bounds-of-polars-drop-rows.md). Wrong statistics in the Parquet files of others dropped rows.
- [`external-empty-partitioned-copy-breaks-cold-view`](external-empty-partitioned-copy-breaks-cold-view.md). A partitioned COPY without rows made the folder above it unreadable.
- [`external-folder-with-latin1-name-passed-over`](external-folder-with-latin1-name-passed-over.md). A subfolder whose name is not UTF-8 was passed over.
- [`external-foreign-json-file-loads-as-nulls`](external-foreign-json-file-loads-as-nulls.md). A JSON file of other keys was loaded as NULLs.
- [`external-link-to-delta-partition-gives-deleted-rows`](external-link-to-delta-partition-gives-deleted-rows.md). A link to a part of a Delta Lake table gave its deleted rows.
- [`held-insert-stores-former-default`](held-insert-stores-former-default.md). Held INSERTs stored a column's former default.
- [`history-evicted-although-no-file-is-freed`](history-evicted-although-no-file-is-freed.md). History was evicted although no file could be deleted.
- [`history-never-evicted-after-coordinator-restart`](history-never-evicted-after-coordinator-restart.md). Nothing was evicted after a coordinator's restart.
- [`iceberg-write-passes-in-repeatable-read`](iceberg-write-passes-in-repeatable-read.md). A REPEATABLE READ transaction wrote to Iceberg.
- [`install-archive-gives-files-to-builders-account`](install-archive-gives-files-to-builders-account.md). An installed release belonged to its builder's account.
- [`job-cancel-starts-thread-for-each-task`](job-cancel-starts-thread-for-each-task.md). A cancel started a thread for each waiting task.
- [`job-many-large-stages-end-coordinators`](job-many-large-stages-end-coordinators.md). One statement of many long scans ended every coordinator.
- [`job-write-waits-for-own-slow-sync`](job-write-waits-for-own-slow-sync.md). A write waited for its own slow sync.
- [`key-sql-command-commits-between-key-and-work`](key-sql-command-commits-between-key-and-work.md). `stowage sql` committed between a key and its work.
- [`ledger-deleted-file-hides-new-ones`](ledger-deleted-file-hides-new-ones.md). A COPY with a ledger loaded nothing while old files were being deleted.
- [`ledger-failed-copy-defeats-savepoint`](ledger-failed-copy-defeats-savepoint.md). A failed COPY with a ledger could not be undone by ROLLBACK TO.
- [`ledger-json-key-in-two-spellings-loads-nulls`](ledger-json-key-in-two-spellings-loads-nulls.md). A JSON key in two spellings was loaded in one.
- [`ledger-large-json-loads-missing-column-as-nulls`](ledger-large-json-loads-missing-column-as-nulls.md). A large JSON file gave NULLs for a column that it lacks.
- [`ledger-loads-half-uploaded-file`](ledger-loads-half-uploaded-file.md). A COPY with a ledger loaded an upload that was under way.
- [`ledger-loads-linked-file-twice`](ledger-loads-linked-file-twice.md). A file was read twice through a symbolic link beside it.
- [`ledger-refused-file-loads-as-nulls-beside-next`](ledger-refused-file-loads-as-nulls-beside-next.md). A refused file was loaded with NULLs beside a good one.
- [`limits-shared-file-lists-fill-coordinator`](limits-shared-file-lists-fill-coordinator.md). Shared lists of files filled the coordinator.
- [`night-added-job-is-published-apart-from-mend`](night-added-job-is-published-apart-from-mend.md). An added job was published apart from its mend.
- [`night-advice-loses-ledgers-rows-in-other-table`](night-advice-loses-ledgers-rows-in-other-table.md). Advice lost a ledger's rows in another table.
- [`night-advised-rerun-is-refused`](night-advised-rerun-is-refused.md). The advised rerun was refused.
- [`night-advised-rerun-removes-ledgers-rows`](night-advised-rerun-removes-ledgers-rows.md). The advised rerun removed a ledger's rows.
- [`night-after-restore-erases-later-writes`](night-after-restore-erases-later-writes.md). A night after a RESTORE erased later writes.
- [`night-answered-by-earlier-key-appends-twice`](night-answered-by-earlier-key-appends-twice.md). A job that its key had answered appended again.
- [`night-appends-twice-after-restore-is-undone`](night-appends-twice-after-restore-is-undone.md). A night appended twice after its RESTORE was undone.
- [`night-backfill-overwrites-snapshots-of-postgres`](night-backfill-overwrites-snapshots-of-postgres.md). A backfill overwrote its snapshots of PostgreSQL.
- [`night-backfill-repeats-earlier-dates`](night-backfill-repeats-earlier-dates.md). A backfill repeated its earlier dates.
- [`night-background-split-undoes-mend`](night-background-split-undoes-mend.md). The system's split of a range undid a mend.
- [`night-boilerplate-turns-off-order-of-files`](night-boilerplate-turns-off-order-of-files.md). A statement that every file repeats kept a report from waiting for its input.
- [`night-corrected-file-behind-link-appends-twice`](night-corrected-file-behind-link-appends-twice.md). A file that was corrected behind a link was loaded twice.
- [`night-corrected-grant-is-not-undone`](night-corrected-grant-is-not-undone.md). A GRANT to the wrong user outlasted its correction.
- [`night-corrected-load-drops-rows-of-archived-files`](night-corrected-load-drops-rows-of-archived-files.md). A corrected load dropped the rows of archived files.
- [`night-corrected-replacement-leaves-key-lost`](night-corrected-replacement-leaves-key-lost.md). A key that a wrong replacement had taken stayed lost after its correction.
- [`night-correction-fails-at-rename`](night-correction-fails-at-rename.md). Corrections failed at a RENAME.
- [`night-correction-that-comes-back-appends-twice`](night-correction-that-comes-back-appends-twice.md). A correction that had failed once no longer corrected.
- [`night-emptied-file-leaves-its-append`](night-emptied-file-leaves-its-append.md). An INSERT that left its file empty was applied twice.
- [`night-failed-job-with-own-key-never-runs-again`](night-failed-job-with-own-key-never-runs-again.md). A failed job with its own key got its old error for ever.
- [`night-failed-load-still-removes-live-rows`](night-failed-load-still-removes-live-rows.md). A file removed its live rows after their replacement had failed to load.
- [`night-files-of-former-release-append-twice`](night-files-of-former-release-append-twice.md). A deployment that was rolled back appended twice.
- [`night-iceberg-append-repeated-under-other-location`](night-iceberg-append-repeated-under-other-location.md). An Iceberg append was repeated through another location.
- [`night-iceberg-source-unwatched-beside-namesake`](night-iceberg-source-unwatched-beside-namesake.md). An Iceberg source was not watched beside its namesake.
- [`night-iceberg-table-that-it-creates-fails-mend`](night-iceberg-table-that-it-creates-fails-mend.md). The mend of a new Iceberg table failed.
- [`night-is-done-although-its-output-is-dropped`](night-is-done-although-its-output-is-dropped.md). A night was done although its output had been dropped.
- [`night-is-done-although-restore-took-its-rows`](night-is-done-although-restore-took-its-rows.md). A night was done although a RESTORE had taken its rows.
- [`night-keeps-job-after-its-role-is-corrected`](night-keeps-job-after-its-role-is-corrected.md). A job was kept after its SET ROLE was corrected.
- [`night-late-correction-erases-history-of-dimension`](night-late-correction-erases-history-of-dimension.md). A late correction erased the history of a dimension.
- [`night-late-rows-are-deleted-but-not-moved`](night-late-rows-are-deleted-but-not-moved.md). Late rows were deleted but not moved.
- [`night-late-rows-are-read-but-not-edited`](night-late-rows-are-read-but-not-edited.md). Late rows were read but not edited.
- [`night-late-rows-deleted-behind-view-or-absent-load`](night-late-rows-deleted-behind-view-or-absent-load.md). A repeat deleted late rows behind a view, or without its load.
- [`night-mend-after-restore-publishes-but-says-stale`](night-mend-after-restore-publishes-but-says-stale.md). A mend after a RESTORE was published, and then called stale.
- [`night-mend-mistakes-days-of-another-zone`](night-mend-mistakes-days-of-another-zone.md). A mend took another time zone's days for the night's.
- [`night-mend-repeats-grant-and-retention-over-others`](night-mend-repeats-grant-and-retention-over-others.md). A mend repeated its GRANT, COMMENT and SET RETENTION over those of others.
- [`night-mend-replays-later-night-at-todays-time`](night-mend-replays-later-night-at-todays-time.md). A mend replayed jobs at today's time.
- [`night-mend-replays-later-night-on-other-input`](night-mend-replays-later-night-on-other-input.md). A mend replayed a later night on another input.
- [`night-mend-runs-clock-backwards`](night-mend-runs-clock-backwards.md). A mend's clock ran backwards.
- [`night-mend-starves-beside-steady-appends`](night-mend-starves-beside-steady-appends.md). A night could not be mended beside a steady feed.
- [`night-mend-undoes-others-layout-and-index`](night-mend-undoes-others-layout-and-index.md). A mend took back the layout and the indexes that the owner had declared since.
- [`night-mended-rows-fall-behind-others-watermark`](night-mended-rows-fall-behind-others-watermark.md). A mend's new rows hid behind another job's watermark.
- [`night-misses-corrected-postgres-source`](night-misses-corrected-postgres-source.md). A night missed a corrected table of PostgreSQL.
- [`night-next-night-stale-after-mend-of-swap`](night-next-night-stale-after-mend-of-swap.md). The next night was stale after the mend of a swap.
- [`night-next-night-stale-after-rename-or-comment`](night-next-night-stale-after-rename-or-comment.md). The next night was stale after a RENAME, a GRANT or a COMMENT.
- [`night-next-night-stale-after-view-is-corrected`](night-next-night-stale-after-view-is-corrected.md). The next night was stale after its view was corrected.
- [`night-next-night-stale-if-mend-keeps-an-append`](night-next-night-stale-if-mend-keeps-an-append.md). The next night was stale if a mend had kept an append.
- [`night-of-earlier-release-appends-twice`](night-of-earlier-release-appends-twice.md). A night of cluster version 7 ran again if its files had changed.
- [`night-patch-misses-rows-that-a-mend-swaps`](night-patch-misses-rows-that-a-mend-swaps.md). A patch missed the rows that a mend had brought back.
- [`night-reader-as-of-now-is-not-rerun`](night-reader-as-of-now-is-not-rerun.md). A reader AS OF now() was not run again.
- [`night-reader-does-not-wait-for-swap-of-schemas`](night-reader-does-not-wait-for-swap-of-schemas.md). A report did not wait for a later file that replaces its schema.
- [`night-reader-does-not-wait-for-table-made-like-it`](night-reader-does-not-wait-for-table-made-like-it.md). A report did not wait for a reload through a table made LIKE its input.
- [`night-reader-does-not-wait-for-truncate-and-insert`](night-reader-does-not-wait-for-truncate-and-insert.md). A report did not wait for a reload by TRUNCATE and INSERT.
- [`night-refresh-does-not-wait-if-its-view-is-read-earlier`](night-refresh-does-not-wait-if-its-view-is-read-earlier.md). A REFRESH ran before its input was replaced.
- [`night-removed-statement-is-not-undone`](night-removed-statement-is-not-undone.md). A removed DELETE stayed in effect, and nothing said so.
- [`night-renamed-file-reads-its-former-export`](night-renamed-file-reads-its-former-export.md). A renamed file read its own former export.
- [`night-replay-gives-earlier-night-new-keys`](night-replay-gives-earlier-night-new-keys.md). A replay gave an earlier night new keys.
- [`night-replayed-add-column-breaks-others-view`](night-replayed-add-column-breaks-others-view.md). A replayed ADD COLUMN broke others' views of the column.
- [`night-report-waits-only-for-declaration`](night-report-waits-only-for-declaration.md). A report waited for a later IF NOT EXISTS, and not for the load after it.
- [`night-rerun-deletes-others-later-appends`](night-rerun-deletes-others-later-appends.md). A rerun deleted others' later appends.
- [`night-rerun-empties-newer-table-ahead-on-path`](night-rerun-empties-newer-table-ahead-on-path.md). A night that was run again emptied a newer table of the same name.
- [`night-rerun-refreshes-view-at-old-time`](night-rerun-refreshes-view-at-old-time.md). A rerun refreshed a view at its old time.
- [`night-rerun-takes-back-others-refresh`](night-rerun-takes-back-others-refresh.md). A rerun took back somebody's REFRESH.
- [`night-running-compaction-undoes-mend`](night-running-compaction-undoes-mend.md). A compaction that ran beside a mend published the rows from before it.
- [`night-second-day-under-one-name-deletes-first`](night-second-day-under-one-name-deletes-first.md). A second day under the first one's name deleted the first.
- [`night-second-file-taken-for-the-first-moved`](night-second-file-taken-for-the-first-moved.md). A second file was taken for the first, and undid it.
- [`night-second-mend-of-keyed-table-is-stale`](night-second-mend-of-keyed-table-is-stale.md). The second mend of a table with a key was stale.
- [`night-shared-log-table-turns-off-order-of-files`](night-shared-log-table-turns-off-order-of-files.md). A log table kept a report from waiting for its input.
- [`night-under-role-runs-out-of-order`](night-under-role-runs-out-of-order.md). A job did not wait for one that named its input through "$user" under SET ROLE.
- [`night-under-set-role-applies-correction-twice`](night-under-set-role-applies-correction-twice.md). A correction under SET ROLE was added to what it corrected.
- [`night-waits-for-ever-for-frozen-coordinator`](night-waits-for-ever-for-frozen-coordinator.md). A night waited for ever for a frozen coordinator.
- [`night-watermark-loads-late-rows-twice`](night-watermark-loads-late-rows-twice.md). A watermark loaded late rows twice.
- [`night-watermark-skips-rows-that-no-job-has-read`](night-watermark-skips-rows-that-no-job-has-read.md). A watermark moved past rows that no job had read.
- [`night-with-key-and-json-cannot-be-mended`](night-with-key-and-json-cannot-be-mended.md). A table with a key and JSON could not be mended.
- [`night-wrong-clock-repeats-append`](night-wrong-clock-repeats-append.md). A wrong clock made the catalog forget a night.
- [`plan-left-joins-on-one-key-cannot-be-planned`](plan-left-joins-on-one-key-cannot-be-planned.md). Twenty LEFT JOINs on one key could not be planned.
- [`plan-share-of-total-in-transformed-join-runs-naive`](plan-share-of-total-in-transformed-join-runs-naive.md). A share of a total under a transformed join ran again as naive.
- [`plan-with-steps-below-folded-join-cannot-be-planned`](plan-with-steps-below-folded-join-cannot-be-planned.md). WITH steps below a folded join could not be planned.
- [`postgres-attached-partition-read-in-part`](postgres-attached-partition-read-in-part.md). `read_postgres` read a part of a partition that was attached meanwhile.
- [`postgres-cancelled-job-keeps-source-locked`](postgres-cancelled-job-keeps-source-locked.md). A cancelled job's query went on in PostgreSQL.
- [`postgres-lost-lock-publishes-part-of-table`](postgres-lost-lock-publishes-part-of-table.md). `read_postgres` published a part of a table after its lock was lost.
- [`postgres-more-readers-than-connections`](postgres-more-readers-than-connections.md). A call of `read_postgres` had more readers than `connections`.
- [`postgres-types-ignore-session-zone`](postgres-types-ignore-session-zone.md). `types` of `read_postgres` ignored the session's zone.
- [`postgres-view-has-days-of-utc`](postgres-view-has-days-of-utc.md). `read_postgres` computed the source's views in UTC.
- [`postgres-view-mixes-moments`](postgres-view-mixes-moments.md). A view that `read_postgres` read mixed two moments.
- [`racks-named-later-keep-copies-in-one-rack`](racks-named-later-keep-copies-in-one-rack.md). Racks that were named later were ignored.
- [`racks-unpartitioned-files-stay-in-one-rack`](racks-unpartitioned-files-stay-in-one-rack.md). Files without a declared place stayed in one rack.
- [`snapshot-query-is-described-by-present-table`](snapshot-query-is-described-by-present-table.md). A snapshot's query was described by the present table.
- [`snapshot-reader-is-denied-after-new-grant`](snapshot-reader-is-denied-after-new-grant.md). A snapshot's reader was denied a table that she may read.
- [`snapshot-reads-table-that-was-dropped-then`](snapshot-reads-table-that-was-dropped-then.md). A snapshot read a table that had been dropped then.
- [`snapshot-set-in-message-reads-several-moments`](snapshot-set-in-message-reads-several-moments.md). A message that set its isolation level read several moments.
- [`snapshot-view-reads-other-column-after-rename`](snapshot-view-reads-other-column-after-rename.md). A snapshot's view read another column after a rename.
- [`sql-atomic-function-reads-namesake-after-rename`](sql-atomic-function-reads-namesake-after-rename.md). A bound function read its table's namesake after a rename.
- [`sql-distinct-on-view-cannot-be-refreshed`](sql-distinct-on-view-cannot-be-refreshed.md). A materialized DISTINCT ON could not be refreshed into its layout.
- [`sql-volatile-function-called-once-is-refused`](sql-volatile-function-called-once-is-refused.md). A VOLATILE function that is called once was refused.
- [`sql-volatile-function-misses-rows-of-its-insert`](sql-volatile-function-misses-rows-of-its-insert.md). A VOLATILE function gave all rows of an INSERT one id.
- [`store-commit-counts-vanished-holder`](store-commit-counts-vanished-holder.md). A commit counted a holder that had vanished.
- [`store-disk-whose-syncs-hang-is-never-given-up`](store-disk-whose-syncs-hang-is-never-given-up.md). A disk whose syncs hung was never given up.
- [`store-hung-disk-keeps-worker-from-joining`](store-hung-disk-keeps-worker-from-joining.md). A hung disk kept its worker from joining again.
- [`store-lack-of-descriptors-gives-up-sound-disks`](store-lack-of-descriptors-gives-up-sound-disks.md). A lack of file descriptors cost a worker its sound disks.
- [`store-mirrors-fill-the-disks`](store-mirrors-fill-the-disks.md). Mirrors filled the disks.
- [`store-passing-stall-gives-up-sound-disks`](store-passing-stall-gives-up-sound-disks.md). A stall of all disks cost a worker all but one.
- [`store-racks-restarted-in-turn-hide-table`](store-racks-restarted-in-turn-hide-table.md). Restarting two racks in turn hid a table.
- [`store-slow-disk-stops-writers-of-other-rack`](store-slow-disk-stops-writers-of-other-rack.md). One slow disk stopped the writers of the other rack.
- [`test-relay-plan-fails-by-seed`](test-relay-plan-fails-by-seed.md). A property of relays failed for some seeds, and its seed was random.
- [`test-restarted-member-finds-its-port-taken`](test-restarted-member-finds-its-port-taken.md). A member that a test restarted found its port taken.
- [`test-simulation-reads-through-dead-coordinator`](test-simulation-reads-through-dead-coordinator.md). The simulation's last query went to a coordinator that was still down.
- [`test-simulation-repeats-query-after-erasure`](test-simulation-repeats-query-after-erasure.md). The simulation wanted the rows of a query whose table was erased.
- [`test-waits-for-repair-that-does-not-run`](test-waits-for-repair-that-does-not-run.md). A test waited for a third copy that only repair makes.

## Found at 04b6a0b5 or since
- [`night-replayed-date-reads-later-view`](night-replayed-date-reads-later-view.md). A replayed date read the view of a later date.
- [`night-former-view-hides-its-inputs`](night-former-view-hides-its-inputs.md). A view that the night drops, renames or replaces hid its inputs.
- [`night-renamed-source-unwatched-through-view-or-schema`](night-renamed-source-unwatched-through-view-or-schema.md). A renamed source was not watched through a view, or in a renamed schema.
- [`night-undrop-brings-uncorrected-rows-back`](night-undrop-brings-uncorrected-rows-back.md). An UNDROP brought the uncorrected rows back.
- [`night-cascade-ignores-correction`](night-cascade-ignores-correction.md). A CASCADE ignored the corrections before it.
- [`night-refresh-keeps-former-query`](night-refresh-keeps-former-query.md). A corrected materialized view kept its former query.
- [`night-refresh-misses-corrected-file`](night-refresh-misses-corrected-file.md). A REFRESH did not notice a corrected file.
- [`night-mend-loses-renamed-table`](night-mend-loses-renamed-table.md). A mend lost a table that it had renamed.
- [`night-mend-loses-new-name-of-table`](night-mend-loses-new-name-of-table.md). A mend did not find a table under its new name.
- [`access-archived-audit-and-views-of-files`](access-archived-audit-and-views-of-files.md). A view of files quoted hidden rows, and the archived audit gave part of its rows and stopped the advice.
- [`plan-uncounted-join-shuffles-more-than-naive`](plan-uncounted-join-shuffles-more-than-naive.md). A wrong estimate of a billion pairs lifted the byte bound.
- [`clients-dbt-never-refreshes-indexed-view`](clients-dbt-never-refreshes-indexed-view.md). dbt never refreshed a materialized view that had an index.
- [`external-folders-that-are-not-their-rows`](external-folders-that-are-not-their-rows.md). Folders of Iceberg, unfinished outputs, second downloads and Spark's instants gave wrong rows.
- [`ordinary-installations`](ordinary-installations.md). A temporary folder without execution, a proxy and psql 18 each stopped work.
- [`plan-naive-bytes-after-added-numeric`](plan-naive-bytes-after-added-numeric.md). `naive_bytes` was too high after ADD COLUMN.

## Found at d6fb2cd8 or since
- [`access-backup-through-link-lands-in-granted-location`](access-backup-through-link-lands-in-granted-location.md). A symbolic link led a backup into a granted location.
- [`access-check-error-quotes-hidden-value`](access-check-error-quotes-hidden-value.md). An error within a CHECK quoted a stored value to a user who may only UPDATE.
- [`access-clone-settles-for-taken-name`](access-clone-settles-for-taken-name.md). A superuser's clone settled for a name that a user had taken.
- [`access-clones-in-transaction-escape-stored-bytes-limit`](access-clones-in-transaction-escape-stored-bytes-limit.md). Clones in one transaction escaped max_stored_bytes.
- [`access-dropped-user-reads-on-through-portal`](access-dropped-user-reads-on-through-portal.md). A dropped user read on through a driver's cursor.
- [`access-earlier-users-keep-taking-names`](access-earlier-users-keep-taking-names.md). The earlier users of an upgraded cluster can still take each other's names (open).
- [`access-erased-values-stay-in-catalog`](access-erased-values-stay-in-catalog.md). Erased values stayed in the catalog, and nothing said so.
- [`access-erasure-misses-private-clone`](access-erasure-misses-private-clone.md). An erasure named no temporary or uncommitted clone.
- [`access-grant-opens-history`](access-grant-opens-history.md). A GRANT opened what had been removed before it.
- [`access-logout-keeps-token`](access-logout-keeps-token.md). Logging out did not end the token.
- [`access-one-user-evicts-all-history`](access-one-user-evicts-all-history.md). One user could evict everybody's history.
- [`access-open-purge-destroys-anothers-table`](access-open-purge-destroys-anothers-table.md). An open PURGE destroyed another user's table.
- [`access-qualified-call-skips-execute`](access-qualified-call-skips-execute.md). `pg_catalog.f()` called a function without EXECUTE.
- [`access-recursive-with-reads-closed-table`](access-recursive-with-reads-closed-table.md). A recursive WITH query read a table that its user may not read.
- [`access-repeat-explains-revoked-location`](access-repeat-explains-revoked-location.md). A keyed EXPLAIN of files was repeated after a REVOKE on their location.
- [`access-repeat-gets-revoked-and-erased-rows`](access-repeat-gets-revoked-and-erased-rows.md). A repeated query got rows that had been revoked or erased.
- [`access-repeat-reads-revoked-location`](access-repeat-reads-revoked-location.md). A keyed query's repeat got the rows of a location after a REVOKE.
- [`access-retention-escapes-stored-bytes-limit`](access-retention-escapes-stored-bytes-limit.md). A retention kept any multiple of `max_stored_bytes`.
- [`access-star-reads-rows-without-select`](access-star-reads-rows-without-select.md). `to_json(t.*)` read rows with only UPDATE or DELETE.
- [`access-undrop-forgets-revoke-sent-with-drop`](access-undrop-forgets-revoke-sent-with-drop.md). A REVOKE or an OWNER TO was lost with a DROP in its transaction.
- [`access-undrop-undoes-revoke-in-renamed-schema`](access-undrop-undoes-revoke-in-renamed-schema.md). UNDROP undid a REVOKE that was made under another name of the schema.
- [`access-undrop-undoes-revoke-on-all-tables`](access-undrop-undoes-revoke-on-all-tables.md). UNDROP undid a REVOKE on ALL TABLES.
- [`access-upgraded-cluster-stays-open`](access-upgraded-cluster-stays-open.md). An upgraded cluster stayed open to every user (open for its earlier users).
- [`backup-broken-off-restore-refuses-to-run-again`](backup-broken-off-restore-refuses-to-run-again.md). A restore that broke off was refused once the folder had a newer backup.
- [`backup-cancelled-job-runs-after-restore`](backup-cancelled-job-runs-after-restore.md). A cancelled job ran again after a catalog restore.
- [`backup-catalog-replaces-symbolic-link`](backup-catalog-replaces-symbolic-link.md). `catalog backup` replaced a symbolic link.
- [`backup-damaged-file-never-sent-again`](backup-damaged-file-never-sent-again.md). One damaged byte in a backup folder spoiled every later backup.
- [`backup-failed-restore-stops-all-deletion`](backup-failed-restore-stops-all-deletion.md). A restore that had failed stopped all deletion.
- [`backup-fails-while-leaders-disk-is-full`](backup-fails-while-leaders-disk-is-full.md). Backups failed while the leader's disk was full.
- [`backup-fallen-leader-leaves-nameless-pin`](backup-fallen-leader-leaves-nameless-pin.md). A leader that died as a backup began left a pin for good.
- [`backup-full-folder-never-recovers`](backup-full-folder-never-recovers.md). A full backup folder never recovered.
- [`backup-keep-deletes-another-clusters-backups`](backup-keep-deletes-another-clusters-backups.md). `--keep` deleted another cluster's backups.
- [`backup-late-deletion-breaks-next-backup`](backup-late-deletion-breaks-next-backup.md). A late deletion of `--keep` struck the next backup's files.
- [`backup-older-backups-not-checked`](backup-older-backups-not-checked.md). Damage to a file that only older backups need was not noticed.
- [`backup-restore-drops-location-of-same-name`](backup-restore-drops-location-of-same-name.md). A restore silently left out a location.
- [`backup-restore-fails-for-one-full-worker`](backup-restore-fails-for-one-full-worker.md). A restore failed for one full worker of four.
- [`backup-restore-forgets-other-folders`](backup-restore-forgets-other-folders.md). A restored cluster forgot its source's other folders.
- [`backup-restore-gives-running-job-anothers-outcome`](backup-restore-gives-running-job-anothers-outcome.md). A job that ran as a restore ended got a restored job's outcome.
- [`backup-restore-gives-user-a-dropped-users-keys`](backup-restore-gives-user-a-dropped-users-keys.md). A restored user gets the keys of a user who was dropped before the restore (open).
- [`backup-restore-gives-user-anothers-keys`](backup-restore-gives-user-anothers-keys.md). A user from before a restore shared a restored user's job keys.
- [`backup-restore-names-no-damaged-file`](backup-restore-names-no-damaged-file.md). A restore did not name the damaged file that stopped it.
- [`backup-restored-catalog-forgets-backups-name`](backup-restored-catalog-forgets-backups-name.md). A named catalog backup lost its name when it was restored.
- [`backup-restored-cluster-refused-its-folder`](backup-restored-cluster-refused-its-folder.md). A restored cluster was refused its folder.
- [`backup-two-to-one-file-share-draft`](backup-two-to-one-file-share-draft.md). Two backups of the catalog to one file shared a draft.
- [`backup-wrong-clock-makes-old-backup-latest`](backup-wrong-clock-makes-old-backup-latest.md). A wrong clock made an old backup the latest.
- [`client-prepared-timestamp-is-cut-to-date`](client-prepared-timestamp-is-cut-to-date.md). A prepared statement's TIMESTAMP was cut to a DATE.
- [`command-released-demo-crashes`](command-released-demo-crashes.md). `stowage demo` crashed in an unpacked release.
- [`csv-bad-lines-of-replaced-file-lost`](csv-bad-lines-of-replaced-file-lost.md). The bad lines of a replaced file were lost.
- [`csv-clean-rows-refused-as-totals`](csv-clean-rows-refused-as-totals.md). Clean files of small numbers with both signs were refused for subtotals.
- [`csv-code-loses-underscore`](csv-code-loses-underscore.md). The code `1001_2` became 10012.
- [`csv-codes-become-numbers-or-dates`](csv-codes-become-numbers-or-dates.md). Lists, versions and latitudes were changed.
- [`csv-copy-folder-delimiter-not-found`](csv-copy-folder-delimiter-not-found.md). A folder that COPY wrote with semicolons was one column.
- [`csv-date-order-ignored-without-separators`](csv-date-order-ignored-without-separators.md). `date_order` was ignored for dates without separators.
- [`csv-date-order-ignored`](csv-date-order-ignored.md). `date_order` was ignored for dots and names of months.
- [`csv-doubts-decided-in-silence`](csv-doubts-decided-in-silence.md). Late dates, exported texts and some rows were changed, and empty reports were refused as copies.
- [`csv-first-row-with-code-taken-for-header`](csv-first-row-with-code-taken-for-header.md). A first row with a code was taken for a possible header.
- [`csv-header-taken-for-title`](csv-header-taken-for-title.md). A header was passed over as a title.
- [`csv-headers-and-totals-misread-as-rows`](csv-headers-and-totals-misread-as-rows.md). Totals above or among the rows, and a repeated header, were rows.
- [`csv-joined-header-with-one-quote-read-as-row`](csv-joined-header-with-one-quote-read-as-row.md). A repeated header with one more quote was read as a row.
- [`csv-labelled-last-total-doubles-sum`](csv-labelled-last-total-doubles-sum.md). A last row such as `Total 2026` doubled every sum.
- [`csv-late-decimal-comma-read-as-thousands`](csv-late-decimal-comma-read-as-thousands.md). `1,250` below the sample was read as 1250.
- [`csv-letters-and-versions-lose-their-text`](csv-letters-and-versions-lose-their-text.md). The code `F` became false.
- [`csv-order-lines-refused-as-totals`](csv-order-lines-refused-as-totals.md). Order lines were refused as having totals.
- [`csv-own-file-loses-row-equal-to-quoted-header`](csv-own-file-loses-row-equal-to-quoted-header.md). A row that equalled a header of only quoted names was dropped.
- [`csv-padding-and-day-numbers-kept`](csv-padding-and-day-numbers-kept.md). Padded CSV text keeps its spaces.
- [`csv-row-equal-to-short-header-dropped`](csv-row-equal-to-short-header-dropped.md). Rows that equalled a header of single letters were dropped.
- [`csv-rows-below-header-miscounted`](csv-rows-below-header-miscounted.md). `skip_after_header` and `header => true` dropped a row of data.
- [`csv-small-total-read-as-row`](csv-small-total-read-as-row.md). A total of two small numbers under an unknown label is read as a row.
- [`csv-text-row-equal-to-header-dropped`](csv-text-row-equal-to-header-dropped.md). A row of text that equalled its header was dropped.
- [`csv-third-row-taken-for-total`](csv-third-row-taken-for-total.md). The third of some numbered rows was taken for a total.
- [`csv-thousands-read-as-fraction-between-commas`](csv-thousands-read-as-fraction-between-commas.md). Between commas, 1.250 was a fraction beside decimal commas.
- [`csv-title-taken-for-header`](csv-title-taken-for-header.md). A title as wide as the table became its header.
- [`csv-total-beside-averages-doubles-sum`](csv-total-beside-averages-doubles-sum.md). A total beside averages, or of terms that cancel, was read as a row.
- [`engine-copy-of-long-rows-fills-heap`](engine-copy-of-long-rows-fills-heap.md). A small worker ran out of memory in a COPY of long rows beside a spill.
- [`engine-ended-sorts-fill-heap`](engine-ended-sorts-fill-heap.md). Sorts that had ended filled the heap.
- [`engine-merge-of-dictionaries-fills-heap`](engine-merge-of-dictionaries-fills-heap.md). A merge of many files filled the heap with their dictionaries.
- [`engine-sorts-and-samples-not-reserved`](engine-sorts-and-samples-not-reserved.md). A sort and an aggregate used memory that they had not reserved.
- [`engine-wide-duplicates-fill-heap`](engine-wide-duplicates-fill-heap.md). Wide duplicates filled the heap.
- [`external-append-changes-floats`](external-append-changes-floats.md). `import --append` cut the digits of Parquet's floats.
- [`external-copy-onto-folder-in-doubt`](external-copy-onto-folder-in-doubt.md). A COPY to a folder's name ended in doubt.
- [`external-copy-with-other-ending-doubles-rows`](external-copy-with-other-ending-doubles-rows.md). A file's copy with an unusual ending doubled its rows.
- [`external-copy-without-overwrite-fails-but-publishes`](external-copy-without-overwrite-fails-but-publishes.md). A COPY with OVERWRITE false failed, and yet published.
- [`external-cut-off-answer-taken-for-success`](external-cut-off-answer-taken-for-success.md). An S3 answer that broke off counted as a success.
- [`external-double-slash-names-another-object`](external-double-slash-names-another-object.md). Two slashes in an S3 key became one.
- [`external-empty-page-hides-delta-log`](external-empty-page-hides-delta-log.md). An empty page hid a Delta Lake table's log.
- [`external-file-without-overwrite-appears-twice`](external-file-without-overwrite-appears-twice.md). With OVERWRITE false, a file could appear twice.
- [`external-held-deletion-strikes-later-marker`](external-held-deletion-strikes-later-marker.md). A deletion that MinIO holds can strike a later marker.
- [`external-json-key-like-folder-reads-null`](external-json-key-like-folder-reads-null.md). A key that resembled a folder's column was NULL.
- [`external-json-late-key-overwrites-another`](external-json-late-key-overwrites-another.md). A late key `T` overwrote the column `t`.
- [`external-json-late-key-refused`](external-json-late-key-refused.md). A late key failed a valid query.
- [`external-location-with-two-slashes-opens-another-folder`](external-location-with-two-slashes-opens-another-folder.md). A location with two slashes opened the folder with one.
- [`external-parquet-times-ignore-session-zone`](external-parquet-times-ignore-session-zone.md). Parquet's times were converted in UTC.
- [`external-replanned-query-never-runs-prepared`](external-replanned-query-never-runs-prepared.md). A prepared query of JSON Lines failed at every try.
- [`external-s3-listing-never-ends`](external-s3-listing-never-ends.md). Listing many folders with unlike names never ended.
- [`external-single-file-in-doubt-for-good`](external-single-file-in-doubt-for-good.md). A refused COPY to one file ended in doubt.
- [`files-append-rounds-parquet-values`](files-append-rounds-parquet-values.md). `import --append` rounded Parquet's fractions.
- [`files-bracketed-folder-reads-another`](files-bracketed-folder-reads-another.md). The folder `run[1]` was taken for a glob.
- [`files-copy-replaces-foreign-file-unasked`](files-copy-replaces-foreign-file-unasked.md). `OVERWRITE false` was ignored for a single file.
- [`files-export-pads-char`](files-export-pads-char.md). An export by the client padded a CHAR(n).
- [`files-folder-values-lose-their-text`](files-folder-values-lose-their-text.md). The folders `prefix=+49` and `release=1.10` gave numbers.
- [`files-leads-of-d6fb2cd8`](files-leads-of-d6fb2cd8.md). Leads about files.
- [`files-overlapping-exports-publish-half-a-file`](files-overlapping-exports-publish-half-a-file.md). An export published the unfinished file of another.
- [`files-times-ignore-session-zone`](files-times-ignore-session-zone.md). Times in files ignored the session's zone.
- [`files-underscore-name-silently-skipped`](files-underscore-name-silently-skipped.md). `_late.csv` was silently left out.
- [`history-as-of-reads-namesake-on-path`](history-as-of-reads-namesake-on-path.md). AS OF read a namesake further down the search path.
- [`history-brief-full-disk-ends-undrop`](history-brief-full-disk-ends-undrop.md). A disk that was full for seconds ended UNDROP.
- [`history-column-that-restore-removed-passes-for-another`](history-column-that-restore-removed-passes-for-another.md). A column that RESTORE removed passed for a later one.
- [`history-drop-if-exists-purges-earlier-table`](history-drop-if-exists-purges-earlier-table.md). DROP TABLE IF EXISTS ... PURGE purged earlier tables.
- [`history-erasure-after-restore-names-no-backup`](history-erasure-after-restore-names-no-backup.md). After a restore, an erasure named no backup folder.
- [`history-erasure-misses-backup-of-source`](history-erasure-misses-backup-of-source.md). An erasure did not name the backup of a clone's source.
- [`history-evicted-for-anothers-temporary-files`](history-evicted-for-anothers-temporary-files.md). History was evicted for another session's temporary files.
- [`history-evicted-for-update-that-fails`](history-evicted-for-update-that-fails.md). History was evicted for a write that failed anyway.
- [`history-evicted-in-vain-beside-open-cursor`](history-evicted-in-vain-beside-open-cursor.md). History is evicted in vain beside another session's cursor.
- [`history-forgotten-name-means-namesake`](history-forgotten-name-means-namesake.md). AS OF a time read a namesake of a table that the catalog had forgotten.
- [`history-former-owner-pays-for-kept-files`](history-former-owner-pays-for-kept-files.md). A former owner paid for kept files.
- [`history-gives-no-room-to-copy-or-delete`](history-gives-no-room-to-copy-or-delete.md). A COPY's input and a DELETE get no room from history.
- [`history-gives-no-room-to-job`](history-gives-no-room-to-job.md). History gave no room to a short job, and all of it to a long one that could not fit.
- [`history-huge-change-holds-up-catalog`](history-huge-change-holds-up-catalog.md). A change of a table of very many files held up the whole catalog. A COMMIT of very many tables still does (open).
- [`history-late-packets-backdate-versions`](history-late-packets-backdate-versions.md). Late packets backdated versions.
- [`history-leads-of-d6fb2cd8`](history-leads-of-d6fb2cd8.md). Leads about backups, history and upgrades.
- [`history-listing-is-of-another-moment`](history-listing-is-of-another-moment.md). `system.table_history` was of another moment than the rows beside it.
- [`history-one-wrong-clock-misdates-versions`](history-one-wrong-clock-misdates-versions.md). One wrong clock misdated versions.
- [`history-open-drops-fill-catalog`](history-open-drops-fill-catalog.md). Open transactions that had dropped tables filled the catalog's heap.
- [`history-pending-erasure-ends-later-versions`](history-pending-erasure-ends-later-versions.md). An unfinished erasure ended later versions.
- [`history-purge-after-drop-in-transaction-does-nothing`](history-purge-after-drop-in-transaction-does-nothing.md). PURGE TABLE missed its own transaction's DROP.
- [`history-purge-after-rename-and-drop-does-nothing`](history-purge-after-rename-and-drop-does-nothing.md). PURGE TABLE missed a table that one transaction had renamed and dropped.
- [`history-restore-leaves-view-on-other-column`](history-restore-leaves-view-on-other-column.md). RESTORE left a view on another column.
- [`history-restore-shows-dropped-column`](history-restore-shows-dropped-column.md). After a RESTORE, a view of a later column showed its dropped namesake.
- [`history-retention-set-with-drop-is-ignored`](history-retention-set-with-drop-is-ignored.md). A retention or an erasure was lost with a DROP in its transaction.
- [`history-revoke-after-drop-conflicts-with-nobody`](history-revoke-after-drop-conflicts-with-nobody.md). A transaction conflicted with its own REVOKE on ALL TABLES.
- [`history-stale-undrop-loses-confirmed-rows`](history-stale-undrop-loses-confirmed-rows.md). A stale UNDROP lost confirmed rows.
- [`history-undrop-transaction-skips-retention-and-erasure`](history-undrop-transaction-skips-retention-and-erasure.md). A retention or an erasure was lost with an UNDROP in its transaction.
- [`history-version-without-data-reads-empty`](history-version-without-data-reads-empty.md). A materialized view's earlier version WITH NO DATA read as empty.
- [`iceberg-cast-keeps-overlong-text`](iceberg-cast-keeps-overlong-text.md). A cast did not cut the longer text of another engine.
- [`iceberg-column-loses-declared-limit`](iceberg-column-loses-declared-limit.md). An Iceberg column lost its declared limit.
- [`iceberg-cut-list-without-evidence`](iceberg-cut-list-without-evidence.md). A manifest list that is cut between two blocks goes unnoticed if nothing counts its files.
- [`iceberg-cut-off-manifest-loses-rows`](iceberg-cut-off-manifest-loses-rows.md). A manifest that was cut off read as empty.
- [`iceberg-expired-token-fails-commit`](iceberg-expired-token-fails-commit.md). A token that expired during a commit failed the job.
- [`iceberg-failed-batch-keeps-earlier-rows`](iceberg-failed-batch-keeps-earlier-rows.md). A failed batch kept rows in Iceberg, under a definite error.
- [`iceberg-filter-sees-deleted-rows`](iceberg-filter-sees-deleted-rows.md). A condition saw rows that an equality delete had removed.
- [`iceberg-gateway-404-taken-for-drop`](iceberg-gateway-404-taken-for-drop.md). A gateway's 404 was taken for a dropped table.
- [`iceberg-held-commit-lands-after-two-replacements`](iceberg-held-commit-lands-after-two-replacements.md). A held commit to an empty Iceberg table lands after two replacements.
- [`iceberg-late-commit-names-deleted-files`](iceberg-late-commit-names-deleted-files.md). A late commit named deleted files.
- [`iceberg-lazy-snapshots-fail-every-insert`](iceberg-lazy-snapshots-fail-every-insert.md). Lazily loaded snapshots failed every INSERT.
- [`iceberg-moved-table-refused-as-cut-off`](iceberg-moved-table-refused-as-cut-off.md). A moved Iceberg table was refused as cut off.
- [`iceberg-night-misses-changed-columns`](iceberg-night-misses-changed-columns.md). A night stayed done after an Iceberg table's columns had changed.
- [`iceberg-read-only-catalog-job-never-ends`](iceberg-read-only-catalog-job-never-ends.md). A write to a read-only catalog never ended.
- [`iceberg-redirected-commit-confirmed-but-lost`](iceberg-redirected-commit-confirmed-but-lost.md). A redirected commit was confirmed and lost.
- [`iceberg-refused-create-in-doubt-for-good`](iceberg-refused-create-in-doubt-for-good.md). CREATE TABLE ends in doubt if a 504 is followed by a refusal.
- [`iceberg-renamed-nested-field-reads-null`](iceberg-renamed-nested-field-reads-null.md). A renamed field of a struct was NULL.
- [`iceberg-renamed-new-table-destroyed`](iceberg-renamed-new-table-destroyed.md). A new table that was renamed lost its metadata.
- [`iceberg-replaced-table-gets-old-columns`](iceberg-replaced-table-gets-old-columns.md). An INSERT went into a table that had been replaced with other columns.
- [`iceberg-replaced-table-leaves-job-in-doubt`](iceberg-replaced-table-leaves-job-in-doubt.md). REPLACE TABLE left an INSERT in doubt, or got its rows after the job had ended.
- [`iceberg-silent-jdbc-catalog-hangs-commit`](iceberg-silent-jdbc-catalog-hangs-commit.md). A silent JDBC catalog held a commit for ever.
- [`job-cursor-fails-after-rolling-restart`](job-cursor-fails-after-rolling-restart.md). An open cursor failed after the workers had restarted one at a time.
- [`job-cursor-fails-after-workers-are-replaced`](job-cursor-fails-after-workers-are-replaced.md). An open cursor failed after its workers had been replaced.
- [`job-cursor-fails-for-lost-second-layout`](job-cursor-fails-for-lost-second-layout.md). An open cursor failed for the loss of a second layout.
- [`job-cursors-wait-out-outage-in-turn`](job-cursors-wait-out-outage-in-turn.md). COMMIT waited a minute for each open cursor while the catalog was down.
- [`job-first-stage-slow-beside-endless-jobs`](job-first-stage-slow-beside-endless-jobs.md). A first stage got less than its share beside endless jobs (partly open).
- [`job-idle-suspect-keeps-others-waiting`](job-idle-suspect-keeps-others-waiting.md). A suspect query with an idle cursor kept all other suspects waiting.
- [`job-late-bid-isolates-suspect-again`](job-late-bid-isolates-suspect-again.md). A late message kept every suspect job waiting for an idle cursor.
- [`job-late-copies-miss-replica-bytes`](job-late-copies-miss-replica-bytes.md). `replica_bytes` misses a computed copy that is sent after all (K60, open).
- [`job-regroup-fails-inside-after-plain-index`](job-regroup-fails-inside-after-plain-index.md). A plain index made healthy files unreadable.
- [`job-regroup-makes-other-jobs-queue`](job-regroup-makes-other-jobs-queue.md). Writers that waited for a background REGROUP kept other jobs queued.
- [`job-regroup-starves-writers-beside-transactions`](job-regroup-starves-writers-beside-transactions.md). A background REGROUP lost to transactions for ever, and held the other writers.
- [`job-retry-bytes-miss-lost-runs`](job-retry-bytes-miss-lost-runs.md). `retry_bytes` counted a task that was lost twice only once (K60).
- [`job-takeover-restarts-timeout`](job-takeover-restarts-timeout.md). A takeover restarted `statement_timeout`.
- [`job-write-waits-for-background-regroup`](job-write-waits-for-background-regroup.md). An INSERT waited for a whole background REGROUP.
- [`json-folder-column-in-some-files-refused`](json-folder-column-in-some-files-refused.md). JSON Lines were refused if only some repeated their folder's key.
- [`layout-choice-fails-on-dropped-column`](layout-choice-fails-on-dropped-column.md). A round of choosing layouts failed on a column that had just been dropped.
- [`layout-refresh-moves-bounds-with-time-zone`](layout-refresh-moves-bounds-with-time-zone.md). A REFRESH from another time zone moved the declared bounds.
- [`layout-regroup-leaves-stored-join-stale`](layout-regroup-leaves-stored-join-stale.md). A background REGROUP left a stored join stale.
- [`layout-stored-join-lost-to-wider-key`](layout-stored-join-lost-to-wider-key.md). A stored join was lost when a key changed its scale.
- [`limits-ended-job-keeps-coordinator-busy`](limits-ended-job-keeps-coordinator-busy.md). Explaining a chain of shared subplans never ended.
- [`limits-full-catalog-refuses-erasure`](limits-full-catalog-refuses-erasure.md). A full catalog refused an erasure.
- [`limits-join-with-empty-input-runs-on`](limits-join-with-empty-input-runs-on.md). A join went on computing one input after the other had turned out empty.
- [`limits-long-computed-bound-tests-every-pair`](limits-long-computed-bound-tests-every-pair.md). A join on long computed texts tested every pair.
- [`limits-many-random-columns-plan-for-minutes`](limits-many-random-columns-plan-for-minutes.md). A thousand calls of random() were planned for minutes.
- [`limits-moved-user-takes-jobs-to-other-pool`](limits-moved-user-takes-jobs-to-other-pool.md). A user who left a pool took her waiting jobs along.
- [`limits-on-conflict-plans-for-ever`](limits-on-conflict-plans-for-ever.md). ON CONFLICT over a chain of shared subplans was planned for ever.
- [`limits-stages-wait-behind-endless-jobs`](limits-stages-wait-behind-endless-jobs.md). Each stage of a job waited 20 s behind endless jobs.
- [`limits-takeover-exceeds-max-jobs`](limits-takeover-exceeds-max-jobs.md). A pool ran too many jobs after a takeover.
- [`limits-wait-for-memory-ignores-timeout`](limits-wait-for-memory-ignores-timeout.md). A wait for memory heeded no timeout.
- [`limits-wide-joins-get-no-plan`](limits-wide-joins-get-no-plan.md). A job of 24 joins on 500 columns got no plan.
- [`night-added-statement-shifts-identities`](night-added-statement-shifts-identities.md). An added statement took the key of an equal one.
- [`night-append-applied-twice`](night-append-applied-twice.md). A corrected or moved INSERT was applied twice.
- [`night-appends-twice-after-cluster-restore`](night-appends-twice-after-cluster-restore.md). A night that was finished on a restored cluster appended twice.
- [`night-appends-twice-beside-table-of-same-name`](night-appends-twice-beside-table-of-same-name.md). A night appended twice beside a work table of the same name.
- [`night-archived-file-of-glob-loses-its-rows`](night-archived-file-of-glob-loses-its-rows.md). A late file took the place of an archived one.
- [`night-archived-file-still-loses-its-rows`](night-archived-file-still-loses-its-rows.md). An archived export still lost its rows.
- [`night-as-of-reader-runs-out-of-order`](night-as-of-reader-runs-out-of-order.md). A night purged a table before an earlier statement had read its history.
- [`night-backfill-stale-by-its-own-later-exports`](night-backfill-stale-by-its-own-later-exports.md). A backfill was stale because of its own later exports.
- [`night-backfill-with-alter-cannot-be-mended`](night-backfill-with-alter-cannot-be-mended.md). A backfill whose dates alter their table could no longer be mended.
- [`night-carried-rows-still-erase-next-night`](night-carried-rows-still-erase-next-night.md). Rows that were carried over still erased the next night's.
- [`night-computed-url-reads-old-file`](night-computed-url-reads-old-file.md). A job with a computed URL did not wait for the COPY before it.
- [`night-copy-replaces-file-that-appears-last`](night-copy-replaces-file-that-appears-last.md). A rerun's COPY replaced files that appeared after its last check.
- [`night-copy-without-overwrite-erases-next-nights-export`](night-copy-without-overwrite-erases-next-nights-export.md). A COPY without OVERWRITE erased the next night's export.
- [`night-corrected-alter-reloads-into-altered-table`](night-corrected-alter-reloads-into-altered-table.md). A corrected ALTER TABLE had the rows loaded under the wrong one.
- [`night-corrected-copy-reads-its-own-export`](night-corrected-copy-reads-its-own-export.md). A corrected COPY read its own earlier export.
- [`night-corrected-export-url-doubles-rows`](night-corrected-export-url-doubles-rows.md). A job ran again on the export of a corrected COPY.
- [`night-corrected-index-fails-for-good`](night-corrected-index-fails-for-good.md). A corrected CREATE INDEX met its former index.
- [`night-corrected-load-doubles-rows`](night-corrected-load-doubles-rows.md). A corrected load was added to the rows of its first spelling.
- [`night-corrected-subpartition-keeps-the-former`](night-corrected-subpartition-keeps-the-former.md). A load that was moved to another subpartition was stored in both.
- [`night-corrected-transaction-drops-anothers-table`](night-corrected-transaction-drops-anothers-table.md). A corrected DROP SCHEMA dropped somebody else's table.
- [`night-corrected-view-breaks-other-views`](night-corrected-view-breaks-other-views.md). A corrected view broke another's view.
- [`night-corrected-while-running-appends-twice`](night-corrected-while-running-appends-twice.md). An INSERT that was corrected while it ran was applied twice.
- [`night-correction-with-same-size-and-time-unnoticed`](night-correction-with-same-size-and-time-unnoticed.md). A corrected file with the same size and time went unnoticed.
- [`night-done-after-catalog-restore`](night-done-after-catalog-restore.md). After a restore of the catalog, a night stayed done despite a correction.
- [`night-done-despite-changed-input`](night-done-despite-changed-input.md). A night stayed done although its input had changed.
- [`night-done-though-new-file-is-unreadable`](night-done-though-new-file-is-unreadable.md). A correction that could not be read left the night done.
- [`night-drop-index-runs-out-of-order`](night-drop-index-runs-out-of-order.md). A night sent DROP INDEX before the statements above it.
- [`night-earlier-file-saves-new-rows`](night-earlier-file-saves-new-rows.md). A file that was to save a table ran after the file that replaced it.
- [`night-export-beside-input-hides-corrections`](night-export-beside-input-hides-corrections.md). An export near an input hid the corrections of that input.
- [`night-export-in-doubt-taken-for-late-file`](night-export-in-doubt-taken-for-late-file.md). An export in doubt was taken for a late file once its URL was corrected.
- [`night-finished-late-erases-next-nights-rows`](night-finished-late-erases-next-nights-rows.md). A night that was finished late erased the next one's rows.
- [`night-iceberg-backfill-stale-by-its-own-later-dates`](night-iceberg-backfill-stale-by-its-own-later-dates.md). A backfill into Iceberg is stale because of its own later dates.
- [`night-iceberg-if-not-exists-keeps-old-rows`](night-iceberg-if-not-exists-keeps-old-rows.md). IF NOT EXISTS kept an Iceberg table's old rows.
- [`night-iceberg-source-unwatched-beside-target`](night-iceberg-source-unwatched-beside-target.md). An Iceberg source was not watched beside the target.
- [`night-if-not-exists-keeps-former-type-and-rounds`](night-if-not-exists-keeps-former-type-and-rounds.md). IF NOT EXISTS kept a night's former table.
- [`night-if-not-exists-misses-remade-source`](night-if-not-exists-misses-remade-source.md). IF NOT EXISTS missed a source that the night makes anew.
- [`night-index-after-reload-cannot-be-mended`](night-index-after-reload-cannot-be-mended.md). A reload that was followed by an index could not be mended.
- [`night-input-name-means-another-table`](night-input-name-means-another-table.md). A night stayed done after its input's name came to mean an older table.
- [`night-late-file-loads-other-nights-rows`](night-late-file-loads-other-nights-rows.md). Finishing a night loaded the next night's staged rows again.
- [`night-leads-of-d6fb2cd8`](night-leads-of-d6fb2cd8.md). Leads about nights, the console and clients.
- [`night-like-keeps-former-type-and-rounds`](night-like-keeps-former-type-and-rounds.md). A late load was rounded into a table made LIKE its former source.
- [`night-long-backfill-by-timestamp-is-stale`](night-long-backfill-by-timestamp-is-stale.md). A long backfill by timestamps or texts could no longer be mended.
- [`night-many-late-files-taken-for-lost`](night-many-late-files-taken-for-lost.md). Many late files were taken for lost ones.
- [`night-many-late-files-with-old-times-are-stale`](night-many-late-files-with-old-times-are-stale.md). Hundreds of late files with old times make a job stale (open).
- [`night-mend-adopts-running-job-of-old-source`](night-mend-adopts-running-job-of-old-source.md). A mend waited for a job that had read the uncorrected source.
- [`night-mended-backfill-leaves-later-days-wrong`](night-mended-backfill-leaves-later-days-wrong.md). A mended backfill left its later days wrong.
- [`night-mended-backfill-reads-later-dates`](night-mended-backfill-reads-later-dates.md). A mended backfill read the rows of later dates.
- [`night-mended-date-reads-later-export-through-link`](night-mended-date-reads-later-export-through-link.md). A mended date read later dates' exports through a symbolic link.
- [`night-mending-one-file-reads-what-later-file-cleared`](night-mending-one-file-reads-what-later-file-cleared.md). A file that was mended alone read what a later one had cleared.
- [`night-mending-one-file-uses-other-nights-rows`](night-mending-one-file-uses-other-nights-rows.md). A file that was mended alone read another night's rows.
- [`night-of-dropped-superuser-is-inherited`](night-of-dropped-superuser-is-inherited.md). A new superuser inherited the nights of a dropped namesake.
- [`night-ordinary-loads-cannot-be-mended`](night-ordinary-loads-cannot-be-mended.md). Ordinary loads could not be mended (one is open).
- [`night-own-key-hides-changed-input`](night-own-key-hides-changed-input.md). A job with its own key stayed done after a correction.
- [`night-prepared-input-rule-misses-other-turns`](night-prepared-input-rule-misses-other-turns.md). Three more turns of another night went unnoticed.
- [`night-query-of-catalogs-is-told-it-is-wrong`](night-query-of-catalogs-is-told-it-is-wrong.md). A night failed a valid query of the catalogs.
- [`night-reader-of-system-tables-blocks-mending`](night-reader-of-system-tables-blocks-mending.md). A stale reader of system tables kept its night from being mended.
- [`night-reader-of-system-tables-not-mended`](night-reader-of-system-tables-not-mended.md). A reader of system tables was never run again.
- [`night-reader-sees-half-loaded-table`](night-reader-sees-half-loaded-table.md). A report ran in the middle of another file's load.
- [`night-redelivered-source-is-not-cleaned-again`](night-redelivered-source-is-not-cleaned-again.md). A report was computed from a source that had not been cleaned.
- [`night-redelivered-source-misses-other-preparations`](night-redelivered-source-misses-other-preparations.md). A source that was prepared by INSERT or DROP SUBPARTITION was read unprepared.
- [`night-refresh-misses-view-made-anew`](night-refresh-misses-view-made-anew.md). A REFRESH stayed done after its view had been made anew without rows.
- [`night-refreshed-view-makes-night-stale`](night-refreshed-view-makes-night-stale.md). Another session's REFRESH made a night stale.
- [`night-reload-meets-index-that-is-dropped-later`](night-reload-meets-index-that-is-dropped-later.md). A reload met an index that the night drops only after it.
- [`night-rerun-by-name-removes-anothers-rows`](night-rerun-by-name-removes-anothers-rows.md). A rerun by the name of a table or file removed others' rows.
- [`night-rerun-by-name-skips-check-of-its-input`](night-rerun-by-name-skips-check-of-its-input.md). A plain --rerun skipped the check of its input.
- [`night-rerun-empties-table-it-cannot-refill`](night-rerun-empties-table-it-cannot-refill.md). A mended night emptied a table that it could not fill again.
- [`night-rerun-replaces-anothers-export`](night-rerun-replaces-anothers-export.md). A rerun replaced the files that somebody else had exported since.
- [`night-rerun-replaces-table-it-never-made`](night-rerun-replaces-table-it-never-made.md). A mended night replaced and dropped a table that it never made.
- [`night-rerun-undoes-later-writes`](night-rerun-undoes-later-writes.md). A mended night removed rows that another user had added.
- [`night-rerun-undoes-other-nights-append`](night-rerun-undoes-other-nights-append.md). Mending a night removed what the next night had appended.
- [`night-rerun-undoes-write-after-catalog-restore`](night-rerun-undoes-write-after-catalog-restore.md). After a restore of the catalog, a rerun removed another session's row.
- [`night-rerun-undoes-write-made-meanwhile`](night-rerun-undoes-write-made-meanwhile.md). A row that was added during a rerun was removed by it.
- [`night-rerun-undoes-write-without-history`](night-rerun-undoes-write-without-history.md). A rerun removed another session's row from a table without history.
- [`night-restored-retention-not-applied`](night-restored-retention-not-applied.md). A retention or comment that was changed back stayed as it was.
- [`night-reused-name-reports-rows-it-did-not-write`](night-reused-name-reports-rows-it-did-not-write.md). A night that wrote nothing reported rows.
- [`night-reverted-statement-is-taken-for-done`](night-reverted-statement-is-taken-for-done.md). A correction that was taken back left its rows.
- [`night-second-command-misses-mended-work-table`](night-second-command-misses-mended-work-table.md). A night's second command missed the mending of its work table.
- [`night-select-into-cannot-run-again`](night-select-into-cannot-run-again.md). A night with SELECT INTO could not be mended.
- [`night-source-that-it-renames-is-unwatched`](night-source-that-it-renames-is-unwatched.md). A source was not watched once the night had renamed it.
- [`night-stage-cleared-by-where-bills-other-night-twice`](night-stage-cleared-by-where-bills-other-night-twice.md). A night read the rows that another had staged in place of its own.
- [`night-stale-for-no-reason-since-input-rules`](night-stale-for-no-reason-since-input-rules.md). The rules for inputs stopped nights for no reason.
- [`night-transaction-hides-its-inputs`](night-transaction-hides-its-inputs.md). A transaction's reads were overlooked after IF NOT EXISTS.
- [`night-transaction-that-deletes-all-is-stale`](night-transaction-that-deletes-all-is-stale.md). A transaction that deletes all rows and loads them could not be mended.
- [`night-transaction-that-edits-its-source-misses-correction`](night-transaction-that-edits-its-source-misses-correction.md). A transaction that edited its source missed its correction.
- [`night-transaction-that-indexes-its-source-misses-correction`](night-transaction-that-indexes-its-source-misses-correction.md). A transaction that indexed its source missed its correction.
- [`night-unchanged-but-stale-beside-its-exports`](night-unchanged-but-stale-beside-its-exports.md). An unchanged night is stale beside many exports, or a compressed one.
- [`night-undropped-view-refreshed-too-early`](night-undropped-view-refreshed-too-early.md). An undropped materialized view was refreshed before the INSERT above it.
- [`night-view-misses-new-meaning-and-like-new-key`](night-view-misses-new-meaning-and-like-new-key.md). A night missed a namesake below its view, and a new key behind its LIKE.
- [`night-view-of-unread-table-always-runs-again`](night-view-of-unread-table-always-runs-again.md). A view of a table that no job read ran again every time.
- [`night-view-reads-swapped-out-source`](night-view-reads-swapped-out-source.md). A night's view went on reading a source that had been swapped out.
- [`night-with-retention-last-cannot-be-finished`](night-with-retention-last-cannot-be-finished.md). A night that ends with a retention could not be finished.
- [`night-work-schema-is-not-made-again`](night-work-schema-is-not-made-again.md). A night that drops its work schema could not be mended.
- [`operator-catalog-restore-ends-way-back`](operator-catalog-restore-ends-way-back.md). A catalog restore ended the way back from an upgrade.
- [`operator-catalog-restore-garbles-secrets`](operator-catalog-restore-garbles-secrets.md). A catalog restore garbled a secrets file that had no last line end.
- [`operator-resume-keeps-files-of-forgotten-backup`](operator-resume-keeps-files-of-forgotten-backup.md). The files of a backup that a restore had forgotten stayed on the workers.
- [`outcome-api-truncate-of-several-does-nothing`](outcome-api-truncate-of-several-does-nothing.md). The job API reported `TRUNCATE a, b` as done, and published nothing.
- [`outcome-batch-described-query-told-committed`](outcome-batch-described-query-told-committed.md). A query that a batch had rolled back could not be described in its repeat.
- [`outcome-batch-query-cut-by-max-rows-reads-present`](outcome-batch-query-cut-by-max-rows-reads-present.md). A batch's query that was read in part read the present in its repeat.
- [`outcome-batch-query-of-files-reads-present`](outcome-batch-query-of-files-reads-present.md). A batch's query of files or the clock read the present in its repeat.
- [`outcome-batch-query-reads-present`](outcome-batch-query-reads-present.md). A query of a declared batch read the present in its repeat.
- [`outcome-batch-stuck-after-failed-transaction-with-savepoint`](outcome-batch-stuck-after-failed-transaction-with-savepoint.md). A resumed batch stayed at a part that had failed under a savepoint.
- [`outcome-batch-with-rollback-cannot-be-resumed`](outcome-batch-with-rollback-cannot-be-resumed.md). A declared batch could not be resumed past a ROLLBACK.
- [`outcome-committed-set-loses-key`](outcome-committed-set-loses-key.md). A key was forgotten if its SET was committed before the work.
- [`outcome-early-error-drops-key-of-batch`](outcome-early-error-drops-key-of-batch.md). An error before the first write dropped the key.
- [`outcome-failed-catalog-query-takes-part-of-batch`](outcome-failed-catalog-query-takes-part-of-batch.md). A failed query of the catalogs takes a part's number (open).
- [`outcome-key-covers-part-of-message`](outcome-key-covers-part-of-message.md). A key covered only the first query of its message.
- [`outcome-key-forgotten-at-rollback`](outcome-key-forgotten-at-rollback.md). A key from before BEGIN was forgotten at ROLLBACK.
- [`outcome-key-ignores-what-name-means`](outcome-key-ignores-what-name-means.md). A write was acknowledged although its name had come to mean another table.
- [`outcome-key-of-empty-transaction-skips-other-work`](outcome-key-of-empty-transaction-skips-other-work.md). The key of a transaction without work made a later write a repeat.
- [`outcome-large-query-repeat-reads-anew`](outcome-large-query-repeat-reads-anew.md). A repeated query of over 1 MB read the present tables.
- [`outcome-lent-key-refuses-newly-keyed-write`](outcome-lent-key-refuses-newly-keyed-write.md). A write with a key of its own was taken for a part.
- [`outcome-lost-temporary-table-uses-key-up`](outcome-lost-temporary-table-uses-key-up.md). A lost temporary table used a key up.
- [`outcome-query-beside-system-table-takes-writes-key`](outcome-query-beside-system-table-takes-writes-key.md). A query beside a system table took the key that was meant for a write.
- [`outcome-repeat-acknowledges-rejected-writes`](outcome-repeat-acknowledges-rejected-writes.md). A repeat acknowledged writes that had been rejected.
- [`outcome-repeat-empties-temporary-table`](outcome-repeat-empties-temporary-table.md). A repeat filled its temporary table from rows that had changed.
- [`outcome-repeat-in-doubt-on-full-queue`](outcome-repeat-in-doubt-on-full-queue.md). A repeat got 40003 while the queue was full.
- [`outcome-repeat-misses-error-of-describe`](outcome-repeat-misses-error-of-describe.md). A repeat does not get the error of a Describe again (open).
- [`outcome-repeat-of-failed-transaction-commits`](outcome-repeat-of-failed-transaction-commits.md). The repeat of a failed transaction could commit without an error.
- [`outcome-repeat-runs-copy-data-as-sql`](outcome-repeat-runs-copy-data-as-sql.md). A repeated COPY failed before it asked for its rows.
- [`outcome-repeat-takes-another-course`](outcome-repeat-takes-another-course.md). A repeat that looked for its table was told 22023.
- [`outcome-repeat-with-catalog-subquery-reads-present`](outcome-repeat-with-catalog-subquery-reads-present.md). A query of a table and a system table read the present in a repeat.
- [`outcome-resumed-batch-has-other-temporary-table`](outcome-resumed-batch-has-other-temporary-table.md). A resumed batch read another temporary table than its first parts.
- [`outcome-resumed-batch-has-other-temporary-types`](outcome-resumed-batch-has-other-temporary-types.md). A resumed batch had a temporary table with other types.
- [`outcome-resumed-transactions-have-other-temporary-table`](outcome-resumed-transactions-have-other-temporary-table.md). Resumed transactions of a batch got another temporary table.
- [`outcome-rollback-undoes-declared-batch`](outcome-rollback-undoes-declared-batch.md). The rollback of a batch's first part undid its declaration.
- [`outcome-same-work-refused-as-other-work`](outcome-same-work-refused-as-other-work.md). The same work was refused as other work.
- [`patch-added-column-fails-new-view`](patch-added-column-fails-new-view.md). ADD COLUMN failed a CREATE MATERIALIZED VIEW.
- [`patch-fails-on-row-that-query-filters-out`](patch-fails-on-row-that-query-filters-out.md). A patch failed on a row that its query drops.
- [`patch-keeps-unread-damage`](patch-keeps-unread-damage.md). A patch kept a damaged file that no job had tried to read.
- [`patch-keeps-unreadable-output`](patch-keeps-unreadable-output.md). A job that was run again kept a file of its output that nobody could read.
- [`patch-new-view-follows-swapped-view-or-column`](patch-new-view-follows-swapped-view-or-column.md). A new materialized view followed a swapped view or column.
- [`patch-new-view-misses-change-of-its-input`](patch-new-view-misses-change-of-its-input.md). A new materialized view followed a table that it never read.
- [`patch-night-reads-view-before-its-refresh`](patch-night-reads-view-before-its-refresh.md). A job read a materialized view between its CREATE and its REFRESH.
- [`patch-night-sees-through-materialized-view`](patch-night-sees-through-materialized-view.md). A reader of a materialized view was stale when a table below it changed.
- [`patch-night-takes-patched-job-for-outdated`](patch-night-takes-patched-job-for-outdated.md). A patched job always seemed out of date.
- [`patch-older-refresh-undoes-newer`](patch-older-refresh-undoes-newer.md). An older REFRESH undid a newer one.
- [`patch-refresh-loses-order-by`](patch-refresh-loses-order-by.md). A materialized view lost its ORDER BY at its first REFRESH.
- [`patch-shuffles-more-than-naive`](patch-shuffles-more-than-naive.md). A patch shuffled more than the naive plan.
- [`patch-undropped-view-cannot-be-refreshed`](patch-undropped-view-cannot-be-refreshed.md). An undropped materialized view could never be refreshed.
- [`patch-view-of-catalogs-conflicts-with-nobody`](patch-view-of-catalogs-conflicts-with-nobody.md). A view could not read pg_tables without its schema.
- [`plan-blind-planner-has-another-bound`](plan-blind-planner-has-another-bound.md). The blind planner's bound is not the naive planner's bytes (open).
- [`plan-early-aggregate-given-up-for-every-pair`](plan-early-aggregate-given-up-for-every-pair.md). A job gave up its early aggregate, and formed 200 billion pairs.
- [`plan-early-aggregate-shuffles-more-than-naive`](plan-early-aggregate-shuffles-more-than-naive.md). An early aggregate shuffled twice the bytes of the naive plan.
- [`plan-extract-filter-stays-above-join`](plan-extract-filter-stays-above-join.md). A condition on extract() stayed above a join.
- [`plan-fitting-layouts-move-rows-after-fault`](plan-fitting-layouts-move-rows-after-fault.md). Joins over fitting layouts move rows around a fault (K49, open).
- [`plan-join-on-or-tests-every-pair-again`](plan-join-on-or-tests-every-pair-again.md). A join on OR tested every pair if a key had several columns or matched NULL.
- [`plan-join-on-or-with-cast-tests-every-pair`](plan-join-on-or-with-cast-tests-every-pair.md). A join on OR tested every pair if a key had a cast that can fail.
- [`plan-leads-of-d6fb2cd8`](plan-leads-of-d6fb2cd8.md). Leads and known rows about plans and limits.
- [`plan-long-list-beside-or-join-too-large-to-plan`](plan-long-list-beside-or-join-too-large-to-plan.md). A long list beside a join's OR could not be planned.
- [`plan-numeric-keys-of-two-scales-run-naive`](plan-numeric-keys-of-two-scales-run-naive.md). A join on NUMERIC keys of two scales ran again with the naive plan.
- [`plan-overestimated-join-shuffles-more-than-naive`](plan-overestimated-join-shuffles-more-than-naive.md). An overestimated join let a job shuffle more than the naive plan (partly open).
- [`plan-scalar-subquery-fails-against-all-of-none`](plan-scalar-subquery-fails-against-all-of-none.md). A scalar subquery failed although it was compared with no rows.
- [`plan-shared-subplan-computed-for-empty-join`](plan-shared-subplan-computed-for-empty-join.md). A shared subplan was computed for a join that could have no rows (partly open).
- [`plan-stolen-task-moves-shared-rows`](plan-stolen-task-moves-shared-rows.md). A stolen task of a shared subplan made its readers move rows (K50).
- [`plan-takeover-cuts-out-join-without-its-order`](plan-takeover-cuts-out-join-without-its-order.md). A plain plan that took over was rejected by the checker.
- [`plan-two-joins-with-casts-test-every-pair`](plan-two-joins-with-casts-test-every-pair.md). Of two joins on ORs with casts, one tested every pair.
- [`raft-closing-log-deadlocks`](raft-closing-log-deadlocks.md). A member deadlocked while it closed its log.
- [`raft-leads-of-d6fb2cd8`](raft-leads-of-d6fb2cd8.md). Leads about the catalog's members, from the review of d6fb2cd8.
- [`raft-majority-waits-after-long-pause`](raft-majority-waits-after-long-pause.md). Two members wait for the third after a long pause (open).
- [`raft-member-on-slow-link-never-catches-up`](raft-member-on-slow-link-never-catches-up.md). A member behind a slow link never caught up.
- [`raft-restart-waits-for-member-on-bad-disk`](raft-restart-waits-for-member-on-bad-disk.md). A member cannot restart beside one that has just fallen silent, or whose disk has just hung (open).
- [`raft-restarted-member-waits-for-absent-one`](raft-restarted-member-waits-for-absent-one.md). A member that restarted while another was down never voted again.
- [`raft-retries-choke-slow-link`](raft-retries-choke-slow-link.md). On a slow link, large requests choked the catalog with repeats of themselves.
- [`raft-rollback-at-upgrade-goes-unnoticed`](raft-rollback-at-upgrade-goes-unnoticed.md). A rollback at the first start after an upgrade went unnoticed.
- [`raft-rollback-without-files-goes-unnoticed`](raft-rollback-without-files-goes-unnoticed.md). Forgotten changes that had written no file went unnoticed.
- [`raft-second-restart-waits-for-silent-member`](raft-second-restart-waits-for-silent-member.md). A member could restart only once a minute beside a silent one.
- [`raft-stray-file-at-upgrade-stops-catalog`](raft-stray-file-at-upgrade-stops-catalog.md). A foreign file stopped the catalog at the first start after an upgrade.
- [`raft-stray-file-stops-catalog`](raft-stray-file-stops-catalog.md). One foreign file in a worker's folder stopped the catalog for good.
- [`raft-three-of-five-wait-after-missed-return`](raft-three-of-five-wait-after-missed-return.md). Three of five members wait after one has missed the return of two (open).
- [`raft-wrong-clocks-lose-confirmed-write`](raft-wrong-clocks-lose-confirmed-write.md). With two wrong clocks, a member rejoined without a confirmed write.
- [`session-commit-misses-retyped-column-of-view`](session-commit-misses-retyped-column-of-view.md). COMMIT missed that the column of a new view had another type.
- [`session-commit-silently-lost-after-savepoint`](session-commit-silently-lost-after-savepoint.md). A commit stored nothing and returned normally, after a refused ROLLBACK TO.
- [`session-copy-outlives-change-of-its-columns`](session-copy-outlives-change-of-its-columns.md). A COPY outlived a change of its columns.
- [`session-drivers-misread-keys`](session-drivers-misread-keys.md). Drivers misread keys and parameters.
- [`session-execute-arguments-differ-from-statement`](session-execute-arguments-differ-from-statement.md). EXECUTE gave a NUMERIC other digits than INSERT.
- [`session-function-blocks-drop-of-temporary-table`](session-function-blocks-drop-of-temporary-table.md). A function kept transactions from dropping what it names.
- [`session-idle-cancel-breaks-open-cursor`](session-idle-cancel-breaks-open-cursor.md). A cancel request to an idle session ended its cursor.
- [`session-if-not-exists-hides-public-table`](session-if-not-exists-hides-public-table.md). IF NOT EXISTS and `import` hid a shared table.
- [`session-null-parameter-loses-declared-type`](session-null-parameter-loses-declared-type.md). A NULL parameter lost its declared type.
- [`session-parameter-loses-its-first-type`](session-parameter-loses-its-first-type.md). A parameter was read as its column's new type.
- [`session-piped-script-runs-copy-rows-as-sql`](session-piped-script-runs-copy-rows-as-sql.md). A piped script's COPY rows were run as SQL.
- [`session-restarted-insert-fills-other-columns`](session-restarted-insert-fills-other-columns.md). A restarted INSERT filled other columns.
- [`session-sql-cuts-begin-atomic`](session-sql-cuts-begin-atomic.md). `stowage sql` cut the body of a function.
- [`session-sql-garbles-binary-copy`](session-sql-garbles-binary-copy.md). `stowage sql` changed the bytes of a binary COPY.
- [`session-sql-runs-command-before-earlier-file`](session-sql-runs-command-before-earlier-file.md). `stowage sql` ran a -c before an earlier -f.
- [`session-substring-takes-integer-parameter-for-pattern`](session-substring-takes-integer-parameter-for-pattern.md). `substring` described a pattern as an integer.
- [`session-truncate-of-several-is-not-one-job`](session-truncate-of-several-is-not-one-job.md). A TRUNCATE of several tables did not behave as one statement.
- [`sql-add-column-with-key-fails-inside`](sql-add-column-with-key-fails-inside.md). ADD COLUMN with a key ended in an internal error.
- [`sql-advised-layout-loses-tables-order`](sql-advised-layout-loses-tables-order.md). Advice lost a table's order, and overlooked views and the search path.
- [`sql-catalog-query-garbles-arrays`](sql-catalog-query-garbles-arrays.md). A query of the catalogs garbled arrays.
- [`sql-change-takes-unmatched-row-for-a-row`](sql-change-takes-unmatched-row-for-a-row.md). UPDATE, MERGE and DELETE took the padding of an outer join for a row.
- [`sql-check-reads-its-constants-as-new-type`](sql-check-reads-its-constants-as-new-type.md). After ALTER TYPE, a CHECK read its constants as the new type.
- [`sql-check-runs-in-its-creators-zone`](sql-check-runs-in-its-creators-zone.md). Stored SQL was read in the wrong time zone.
- [`sql-collected-lists-do-not-line-up`](sql-collected-lists-do-not-line-up.md). Collected values lost the order of their rows.
- [`sql-correlated-char-list-counts-spaces`](sql-correlated-char-list-counts-spaces.md). A correlated IN list counted a text's trailing spaces beside a CHAR.
- [`sql-count-of-distinct-rows-misses-added-columns`](sql-count-of-distinct-rows-misses-added-columns.md). `count(DISTINCT t)` in a view or function missed added columns.
- [`sql-do-nothing-drops-rows-without-conflict`](sql-do-nothing-drops-rows-without-conflict.md). ON CONFLICT DO NOTHING left out rows that conflicted with no stored row.
- [`sql-drop-function-ignores-argument-types`](sql-drop-function-ignores-argument-types.md). DROP FUNCTION dropped a function with other parameters.
- [`sql-drop-index-removes-another-tables-key`](sql-drop-index-removes-another-tables-key.md). DROP INDEX of a plain index dropped another table's unique one.
- [`sql-index-outlives-included-column`](sql-index-outlives-included-column.md). An index outlived a column of its INCLUDE list.
- [`sql-intersect-shows-other-sides-digits`](sql-intersect-shows-other-sides-digits.md). Three NUMERICs had other digits than PostgreSQL's.
- [`sql-json-of-joined-uuid-internal-error`](sql-json-of-joined-uuid-internal-error.md). JSON of a joined UUID column failed if it had a NULL.
- [`sql-jsonb-extracted-from-text-not-normalized`](sql-jsonb-extracted-from-text-not-normalized.md). A jsonb that was extracted from a TEXT was not normalized.
- [`sql-leads-of-d6fb2cd8`](sql-leads-of-d6fb2cd8.md). Leads about SQL and rights.
- [`sql-plain-index-blocks-other-statements`](sql-plain-index-blocks-other-statements.md). The recorded name of a plain index failed other statements.
- [`sql-plain-index-fails-open-load`](sql-plain-index-fails-open-load.md). CREATE INDEX failed an open load.
- [`sql-recursive-with-reads-table-for-later-query`](sql-recursive-with-reads-table-for-later-query.md). WITH RECURSIVE read a table in place of a later query.
- [`sql-search-path-ignores-information-schema`](sql-search-path-ignores-information-schema.md). The search path did not find the views of information_schema.
- [`sql-series-draws-random-start-for-each-row`](sql-series-draws-random-start-for-each-row.md). A series with a random start drew it again for each row.
- [`sql-skipped-with-query-fails`](sql-skipped-with-query-fails.md). A WITH query failed although nothing needed it.
- [`sql-split-loses-tables-order`](sql-split-loses-tables-order.md). SPLIT PARTITION lost a table's order.
- [`sql-star-in-function-takes-added-columns`](sql-star-in-function-takes-added-columns.md). A function's `*` and NATURAL join took in later columns.
- [`sql-try-cast-keeps-array-with-bad-element`](sql-try-cast-keeps-array-with-bad-element.md). TRY_CAST did not give NULL wherever CAST fails.
- [`sql-unnest-fails-on-row-that-where-excludes`](sql-unnest-fails-on-row-that-where-excludes.md). A function in FROM failed on a row that WHERE excludes.
- [`sql-upsert-reports-false-duplicate`](sql-upsert-reports-false-duplicate.md). ON CONFLICT DO UPDATE reported a duplicate that would never exist.
- [`sql-valid-syntax-called-an-error`](sql-valid-syntax-called-an-error.md). Valid statements were told that their syntax is wrong.
- [`sql-view-column-rename-called-syntax-error`](sql-view-column-rename-called-syntax-error.md). ALTER VIEW ... RENAME COLUMN was called a syntax error.
- [`sql-view-of-function-reads-other-column`](sql-view-of-function-reads-other-column.md). A view of a function's rows read another column.
- [`sql-view-of-functions-whole-row-keeps-old-columns`](sql-view-of-functions-whole-row-keeps-old-columns.md). A view of a function's whole row kept its former columns.
- [`sql-view-of-whole-row-keeps-old-columns`](sql-view-of-whole-row-keeps-old-columns.md). Stored SQL meant something else after a change of columns.
- [`store-background-rewrite-gives-up-third-copy`](store-background-rewrite-gives-up-third-copy.md). A split or a REGROUP turned three copies into two.
- [`store-cancelled-compact-ends-history`](store-cancelled-compact-ends-history.md). A cancelled COMPACT had ended the history all the same.
- [`store-change-of-type-gives-up-third-copy`](store-change-of-type-gives-up-third-copy.md). ALTER COLUMN TYPE turned three copies into two.
- [`store-clone-confirmed-on-one-machine`](store-clone-confirmed-on-one-machine.md). CLONE and RESTORE were confirmed on one machine.
- [`store-column-change-forgets-due-split`](store-column-change-forgets-due-split.md). A change of columns made the system forget a due split.
- [`store-commit-brings-back-lost-layout`](store-commit-brings-back-lost-layout.md). A COMMIT brought back a second layout that had lost its files.
- [`store-compact-returns-before-rows-are-erased`](store-compact-returns-before-rows-are-erased.md). COMPACT said nothing of a worker that still had the rows.
- [`store-damaged-copy-spool-changes-rows`](store-damaged-copy-spool-changes-rows.md). Damage on the coordinator's disk changed the rows of a COPY.
- [`store-failed-sync-leaves-files-for-good`](store-failed-sync-leaves-files-for-good.md). One failed sync left the other files of its batch on disk for good.
- [`store-full-added-disk-keeps-worker-out`](store-full-added-disk-keeps-worker-out.md). A full added disk kept its worker out of the cluster.
- [`store-full-disk-given-up-in-other-language`](store-full-disk-given-up-in-other-language.md). A full disk counted as a failed one on machines that speak German.
- [`store-intact-copy-deleted-for-newer`](store-intact-copy-deleted-for-newer.md). A worker deleted the intact one of two copies on its disks.
- [`store-leads-of-d6fb2cd8`](store-leads-of-d6fb2cd8.md). Leads on copies and running jobs.
- [`store-long-transactions-keep-table-unregrouped`](store-long-transactions-keep-table-unregrouped.md). A table that always has a long transaction is never regrouped (open).
- [`store-new-leader-overlooks-missing-copy`](store-new-leader-overlooks-missing-copy.md). A new leader came late to a table that lacked a copy.
- [`store-open-cursor-blocks-repair`](store-open-cursor-blocks-repair.md). An open cursor kept damaged copies from being replaced.
- [`store-open-transactions-keep-table-unsplit`](store-open-transactions-keep-table-unsplit.md). A table that always had an open transaction was never split.
- [`store-unwritable-worker-looks-healthy`](store-unwritable-worker-looks-healthy.md). Nothing showed that a worker could not write.
- [`table-json-key-cannot-be-split`](table-json-key-cannot-be-split.md). A table with a RANGE key of json could not be split.
- [`table-source-renamed-to-target-gets-keys-twice`](table-source-renamed-to-target-gets-keys-twice.md). A write was applied to its source, once that had taken its target's name.
- [`test-ports-taken-before-start`](test-ports-taken-before-start.md). Tests gave their servers ports that anything could take first.
- [`test-scheduler-races-system-call`](test-scheduler-races-system-call.md). A test of the task scheduler raced its own task.
- [`test-stream-aggregate-compares-digits`](test-stream-aggregate-compares-digits.md). A test of the stream aggregate failed in about one run of fifty.
- [`upgrade-erasure-names-no-backup`](upgrade-erasure-names-no-backup.md). An erasure did not name the files from before an upgrade.
- [`upgrade-old-columns-round-and-miss-rows`](upgrade-old-columns-round-and-miss-rows.md). Columns of version 4 round new values, and compare as texts.
- [`upgrade-repeat-of-old-key-loses-its-outcome`](upgrade-repeat-of-old-key-loses-its-outcome.md). The repeat of a key of version 5 does not get the first answers.
- [`upgrade-restore-frees-newer-files-before-resume`](upgrade-restore-frees-newer-files-before-resume.md). Newer files were deleted before `catalog resume`, after a backup of version 4 was restored.
- [`upgrade-restore-points-view-at-other-column`](upgrade-restore-points-view-at-other-column.md). RESTORE past a rename from before the upgrade left a view on another column.
- [`upgrade-restored-views-keep-former-types`](upgrade-restored-views-keep-former-types.md). Views kept their former types after an older backup was restored.
- [`upgrade-subpartition-keeps-former-digits`](upgrade-subpartition-keeps-former-digits.md). DROP SUBPARTITION took other rows than a WHERE after an upgrade from version 5.
- [`upgrade-view-reads-clock-for-column`](upgrade-view-reads-clock-for-column.md). A stored view read the clock in place of a column named localtime.

## The 26 that were open at cbe1aa43
[The known issues](../../README.md#known-issues) lists what is open today.

| Closed by | Bugs |
|---|---|
| [PostgreSQL's NUMERIC](../numeric-arithmetic.md) | [`sql-last-digits-differ`](sql-last-digits-differ.md), [`sql-float-cut-gives-wrong-digits`](sql-float-cut-gives-wrong-digits.md), [`sql-trailing-zeros-differ`](sql-trailing-zeros-differ.md), [`sql-numeric-refusals-remain`](sql-numeric-refusals-remain.md), [`sql-rare-types-differ`](sql-rare-types-differ.md) |
| [Real types](../real-types.md) | [`sql-written-spaces-differ`](sql-written-spaces-differ.md) |
| [The task scheduler](../task-scheduler.md) | [`job-long-tasks-starve-other-users`](job-long-tasks-starve-other-users.md) |
| [One release at a time](../one-release-at-a-time.md) | [`outcome-message-key-across-releases`](outcome-message-key-across-releases.md), [`outcome-rolled-back-write-done-at-version-4`](outcome-rolled-back-write-done-at-version-4.md), [`sql-old-view-lists-former-type`](sql-old-view-lists-former-type.md) |
| [Claiming keys](../key-claims.md) | [`outcome-old-key-drops-other-write`](outcome-old-key-drops-other-write.md), [`outcome-late-key`](outcome-late-key.md), [`outcome-error-undone-by-driver-then-published`](outcome-error-undone-by-driver-then-published.md), [`outcome-keyed-query-has-no-rows`](outcome-keyed-query-has-no-rows.md) |
| [Ids](../object-ids.md) | [`job-moved-table-misses-comment`](job-moved-table-misses-comment.md) |
| [A table's goals](../table-goals.md) | [`outcome-commit-undoes-erasure-and-layout`](outcome-commit-undoes-erasure-and-layout.md) |
| [Publishing only forward](../publishing-goes-forward.md) | [`command-run-misses-iceberg-alias`](command-run-misses-iceberg-alias.md), [`external-withdrawn-file-published-again`](external-withdrawn-file-published-again.md), [`external-iceberg-create-after-drop`](external-iceberg-create-after-drop.md) |
| [A closed cluster](../closed-by-default.md), and [safer nodes](../safe-defaults-of-nodes.md) | [`access-shared-name-taken-first`](access-shared-name-taken-first.md), [`access-loopback-password-asked-for`](access-loopback-password-asked-for.md) |
| No fix is known, and the manual states each as a limit | [`external-folder-appears-file-by-file`](external-folder-appears-file-by-file.md), [`external-taken-file-in-doubt`](external-taken-file-in-doubt.md), [`access-writer-probes-bounds`](access-writer-probes-bounds.md), [`sql-old-and-iceberg-columns-round`](sql-old-and-iceberg-columns-round.md), [`sql-rare-parameters-fail`](sql-rare-parameters-fail.md) |

## The catalog's log
- [`raft-candidate-never-stands-again`](raft-candidate-never-stands-again.md). A candidate that could not write its term never stood again.
- [`raft-damaged-snapshot-spreads`](raft-damaged-snapshot-spreads.md). A leader's damaged snapshot destroyed another member's good disk.
- [`raft-disk-from-before-restore-stops-catalog`](raft-disk-from-before-restore-stops-catalog.md). One disk from before a restore stopped the whole catalog.
- [`raft-election-races-fence`](raft-election-races-fence.md). A candidate stopped itself with a false disk error.
- [`raft-empty-disk-passes-for-intact`](raft-empty-disk-passes-for-intact.md). A member without a log counted as intact.
- [`raft-late-rollback-meets-guarded-port`](raft-late-rollback-meets-guarded-port.md). The upgrade test with the real release before stopped at a guarded port.
- [`raft-leader-cannot-send-damaged-segment`](raft-leader-cannot-send-damaged-segment.md). A member never caught up if the leader's copy of an old segment was damaged.
- [`raft-leader-with-hung-disk-stays-leader`](raft-leader-with-hung-disk-stays-leader.md). A leader whose disk hung stayed leader.
- [`raft-leads`](raft-leads.md). Leads on the catalog's log.
- [`raft-log-behind-snapshot-never-catches-up`](raft-log-behind-snapshot-never-catches-up.md). A member whose log ended before its snapshot could take no entry again.
- [`raft-lost-term-file-blocks-member`](raft-lost-term-file-blocks-member.md). A member without its term file never started again.
- [`raft-new-segment-name-not-synced`](raft-new-segment-name-not-synced.md). Writes were confirmed from a segment whose name was not synced.
- [`raft-old-member-answers-for-catalog`](raft-old-member-answers-for-catalog.md). A member that was started with the old release made jobs fail, and left two of them queued for good.
- [`raft-review`](raft-review.md). What an independent review of these fixes tried and found.
- [`raft-right-disk-overwritten-after-rollback`](raft-right-disk-overwritten-after-rollback.md). Bringing back the right disks after a rollback destroyed their logs.
- [`raft-rollback-deletes-confirmed-files`](raft-rollback-deletes-confirmed-files.md). A catalog that had gone back in time answered, and had confirmed files deleted.
- [`raft-single-member-forgets-silently`](raft-single-member-forgets-silently.md). A damaged entry silently undid every later write.
- [`raft-stale-entries-under-snapshot`](raft-stale-entries-under-snapshot.md). A former leader passed on entries that were never committed.
- [`raft-transaction-across-upgrade-seems-to-drop`](raft-transaction-across-upgrade-seems-to-drop.md). A transaction that was open while the upgrade was finalized seemed to drop every table that it had changed.
- [`raft-unreachable-leader-stays-leader`](raft-unreachable-leader-stays-leader.md). A leader that nobody could call stayed leader.
- [`raft-worker-exits-at-stopped-catalog`](raft-worker-exits-at-stopped-catalog.md). A worker that started while the catalog had stopped itself exited.
- [`raft-wrong-clock-stops-restored-catalog`](raft-wrong-clock-stops-restored-catalog.md). One wrong clock could make a later restore look like a rollback.

## Stored files, repair, drain and backup
- [`backup-export-replaces-other-table`](backup-export-replaces-other-table.md). The export of one table replaced that of another.
- [`backup-new-function-blocks-rollback`](backup-new-function-blocks-rollback.md). One SUBPARTITIONED BY with a new function made a rollback impossible.
- [`replica-backup-before-upgrade-keeps-no-files`](replica-backup-before-upgrade-keeps-no-files.md). The backup from before an upgrade kept no files.
- [`replica-commit-counts-dead-holder`](replica-commit-counts-dead-holder.md). A job could be done with one of its two copies on a dead worker.
- [`replica-commit-outgrows-log-entry`](replica-commit-outgrows-log-entry.md). A change of very many files could not be committed.
- [`replica-commit-retries-same-spare`](replica-commit-retries-same-spare.md). A commit that lacked a replica kept asking the same worker.
- [`replica-concurrent-drains-leave-one-machine`](replica-concurrent-drains-leave-one-machine.md). Two drains at the same time could leave only one machine.
- [`replica-copy-deadline-starts-again`](replica-copy-deadline-starts-again.md). The deadline of a third copy started again when all coordinators restarted.
- [`replica-drain-ignores-running-writes`](replica-drain-ignores-running-writes.md). A drain ended while a job was still writing to the worker.
- [`replica-drain-stuck-on-deletion-vector`](replica-drain-stuck-on-deletion-vector.md). A drain never ended after another worker was lost.
- [`replica-dropped-for-dropped-copy-before-upgrade`](replica-dropped-for-dropped-copy-before-upgrade.md). Two good copies could still each be given up for the other, until an upgrade was finalized.
- [`replica-dropped-for-dropped-copy`](replica-dropped-for-dropped-copy.md). Two good copies could each be given up for the other.
- [`replica-failed-backup-suspends-collection`](replica-failed-backup-suspends-collection.md). A backup to a wrong path stopped all deletion of files, and did not say so.
- [`replica-full-disk-stops-repair`](replica-full-disk-stops-repair.md). Files that belonged on a full disk never got their third copy.
- [`replica-good-copies-dropped-for-unverified-ones`](replica-good-copies-dropped-for-unverified-ones.md). Good copies were deleted in favour of damaged ones.
- [`replica-hung-read-stops-drain`](replica-hung-read-stops-drain.md). One file whose read hung stopped drains, scrubbing and its whole worker.
- [`replica-hung-write-stalls-drain`](replica-hung-write-stalls-drain.md). A hung write of a replica stopped its worker, and drains that needed it.
- [`replica-job-drops-copies-unverified`](replica-job-drops-copies-unverified.md). A job gave up a file's copies in favour of one that it had not read.
- [`replica-large-table-stalls-catalog`](replica-large-table-stalls-catalog.md). A table of 700,000 files stalled the catalog.
- [`replica-last-copy-dropped-for-unread-holder`](replica-last-copy-dropped-for-unread-holder.md). A table's last readable copy could be given up for one that nobody had read.
- [`replica-last-copy-never-repaired`](replica-last-copy-never-repaired.md). A last copy stayed alone while its copyset could not be reached.
- [`replica-leads`](replica-leads.md). Leads about stored files.
- [`replica-passing-fault-drops-good-copies`](replica-passing-fault-drops-good-copies.md). A fault that passed could cost a file all its good copies.
- [`replica-rebalance-parts-file-from-vector`](replica-rebalance-parts-file-from-vector.md). A data file was moved away from its deletion vector.
- [`replica-restore-after-compaction`](replica-restore-after-compaction.md). Restoring a backup lost tables that the system had compacted.
- [`replica-review`](replica-review.md). What an independent review of these fixes tried and found.
- [`replica-shared-coordinator-folder`](replica-shared-coordinator-folder.md). A second coordinator could be started on the folder of a running one.
- [`replica-shared-worker-folder`](replica-shared-worker-folder.md). Two workers on one folder deleted every copy of a file.
- [`replica-stalled-disks-drop-good-copies`](replica-stalled-disks-drop-good-copies.md). Disks that stalled together for ten seconds lost all but one good copy of a file.
- [`replica-suspension-bars-returning-copies`](replica-suspension-bars-returning-copies.md). While deletion was suspended, a file could never return to a worker that it had left.
- [`replica-table-outgrows-its-manifest`](replica-table-outgrows-its-manifest.md). A table became unreadable once its list of files outgrew one message.
- [`replica-transaction-commits-on-dead-holder`](replica-transaction-commits-on-dead-holder.md). A transaction's COMMIT counted a copy on a worker that had just died.
- [`replica-undeletable-file-stops-repair`](replica-undeletable-file-stops-repair.md). One file that could not be deleted stopped all deleting on its worker.
- [`replica-unopenable-file-counts-as-copy`](replica-unopenable-file-counts-as-copy.md). A replica that could not be opened counted as good.
- [`replica-unreadable-file-keeps-surplus`](replica-unreadable-file-keeps-surplus.md). A file that no holder could read kept the surplus copies of others from being removed.
- [`replica-unreadable-file-stops-repair`](replica-unreadable-file-stops-repair.md). One large file that no holder could read stopped the repair of others.
- [`replica-worker-with-many-files-cannot-rejoin`](replica-worker-with-many-files-cannot-rejoin.md). A worker with over 1.3 million files could never join again.

## Transactions, keys and what a client is told
- [`outcome-rolled-back-write-done-at-version-4`](outcome-rolled-back-write-done-at-version-4.md). Until an upgrade was finalized, a write that was rolled back showed as done.
- [`outcome-message-key-across-releases`](outcome-message-key-across-releases.md). A keyed message could be repeated through a coordinator of another release.
- [`outcome-added-layout-fails-append`](outcome-added-layout-fails-append.md). A transaction that had only appended failed because a second layout was added.
- [`outcome-api-cancel-after-publishing`](outcome-api-cancel-after-publishing.md). The job API called a published write cancelled.
- [`outcome-api-changes-text`](outcome-api-changes-text.md). The job API stored U+FFFD for bytes that are not UTF-8, and reported tables as done that ended with their jobs.
- [`outcome-api-ignores-read-only`](outcome-api-ignores-read-only.md). The job API ignored `transaction_read_only`.
- [`outcome-api-page-after-cancel`](outcome-api-page-after-cancel.md). After a late cancel, the job API answered a published write's fetch with 55000.
- [`outcome-api-path-refuses-missing-table`](outcome-api-path-refuses-missing-table.md). Under the search path `pg_temp, public`, a missing table counted as a temporary one.
- [`outcome-api-refusal-hides-outcome`](outcome-api-refusal-hides-outcome.md). An HTTP job that found no memory was called refused although its key had been committed.
- [`outcome-batch-half-published`](outcome-batch-half-published.md). A batch of the extended protocol that failed was left half published.
- [`outcome-batch-repeat-taken-for-another`](outcome-batch-repeat-taken-for-another.md). A repeat of a keyed batch is taken for another job if the batch had failed while its first statement was prepared.
- [`outcome-cancelled-execute-repeat-told-other-job`](outcome-cancelled-execute-repeat-told-other-job.md). A keyed EXECUTE that was cancelled early was told that its repeat is another job.
- [`outcome-committed-key-told-failed`](outcome-committed-key-told-failed.md). A committed transaction got a definite error when it was sent again.
- [`outcome-compact-fails-after-its-key`](outcome-compact-fails-after-its-key.md). A keyed COMPACT got a definite error after its key had been committed.
- [`outcome-copy-differs-at-its-edges`](outcome-copy-differs-at-its-edges.md). COPY kept a backslash at the very end of its input, and told a missing schema for a missing table.
- [`outcome-cursor-plan-not-charged`](outcome-cursor-plan-not-charged.md). An open result was not charged for its plan.
- [`outcome-cycle-of-views`](outcome-cycle-of-views.md). Two sessions could commit a cycle of views.
- [`outcome-drop-user-conflicts-with-itself`](outcome-drop-user-conflicts-with-itself.md). A transaction that dropped a user failed with 40001, although nobody else had changed anything.
- [`outcome-drop-user-splits-message`](outcome-drop-user-splits-message.md). A message that failed at or after a DROP USER left the statements before it published.
- [`outcome-error-after-savepoint-then-published`](outcome-error-after-savepoint-then-published.md). A keyed transaction was published after its repeat had got an error behind a savepoint.
- [`outcome-execute-arguments-and-cursors`](outcome-execute-arguments-and-cursors.md). EXECUTE converted its arguments by way of text, and cursors outlived a rollback.
- [`outcome-execute-ignores-settings`](outcome-execute-ignores-settings.md). A keyed EXECUTE was dropped if its arguments read a setting that had changed.
- [`outcome-execute-key-across-upgrade`](outcome-execute-key-across-upgrade.md). An EXECUTE that was repeated after the upgrade was told that it is another job.
- [`outcome-execute-not-atomic`](outcome-execute-not-atomic.md). A message that wrote by EXECUTE was not one transaction.
- [`outcome-execute-of-now-told-other-job`](outcome-execute-of-now-told-other-job.md). The repeat of `EXECUTE p(now())` was told that it is another job.
- [`outcome-failed-copy-leaves-key-open`](outcome-failed-copy-leaves-key-open.md). A transaction was told that it failed, and an earlier sending was then committed.
- [`outcome-failed-transaction-repeat-told-other-job-at-version-4`](outcome-failed-transaction-repeat-told-other-job-at-version-4.md). At cluster version 4, the repeat of a failed transaction with one write was taken for another job.
- [`outcome-flush-makes-a-batch`](outcome-flush-makes-a-batch.md). A single statement became a transaction if a Flush or a Close stood before its Sync.
- [`outcome-http-misleading-outcomes`](outcome-http-misleading-outcomes.md). The job API answered "done" to statements that do nothing there.
- [`outcome-hunt`](outcome-hunt.md). What a new hunt in sessions, keys and transactions tried and found.
- [`outcome-key-drops-other-write-at-version-4`](outcome-key-drops-other-write-at-version-4.md). Until the upgrade was finalized, another write under a used key was still acknowledged and dropped.
- [`outcome-key-drops-other-write`](outcome-key-drops-other-write.md). A write under a used key was acknowledged and dropped, although it was another write.
- [`outcome-key-ignores-declared-types`](outcome-key-ignores-declared-types.md). A write under a used key was acknowledged and dropped if only its parameters' types, or the path that `current_schema()` reads, differed.
- [`outcome-key-ignores-resolved-names`](outcome-key-ignores-resolved-names.md). A write under a used key was dropped if the same text meant another table.
- [`outcome-key-ignores-schema-of-view`](outcome-key-ignores-schema-of-view.md). A key did not stand for the search path that only a view's `current_schema()` reads.
- [`outcome-key-open-across-upgrade`](outcome-key-open-across-upgrade.md). The repeat of a transaction that was open while the upgrade was finalized was told that it is another job.
- [`outcome-key-unknown-to-older-coordinator`](outcome-key-unknown-to-older-coordinator.md). During an upgrade, an older coordinator took the repeat of a transaction for another job.
- [`outcome-keyed-transaction-split`](outcome-keyed-transaction-split.md). A job key cut a transaction in two.
- [`outcome-last-review`](outcome-last-review.md). What an independent review of the last fixes tried and found.
- [`outcome-later-review`](outcome-later-review.md). What an independent review of the later fixes tried and found.
- [`outcome-leads`](outcome-leads.md). Leads about outcomes.
- [`outcome-listing-write-loses-every-race`](outcome-listing-write-loses-every-race.md). A write that read a long listing and a busy table failed with 40001.
- [`outcome-lost-job-uses-key`](outcome-lost-job-uses-key.md). A keyed job that could not be finished without its connection used its key up.
- [`outcome-lost-temporary-table-told-missing`](outcome-lost-temporary-table-told-missing.md). A job whose temporary table was lost with its coordinator was told that the table does not exist.
- [`outcome-lost-transaction-answers`](outcome-lost-transaction-answers.md). A lost transaction's queries of the catalogs left out its own tables.
- [`outcome-lost-transaction-export-uses-key`](outcome-lost-transaction-export-uses-key.md). A keyed transaction whose client left as its COPY to a URL started could never be sent again.
- [`outcome-modes-ignored`](outcome-modes-ignored.md). READ ONLY and isolation levels were accepted and ignored, and now() moved within a transaction.
- [`outcome-new-key-told-committed`](outcome-new-key-told-committed.md). While a repeat was open, a job under a new key was told that this key "has been committed".
- [`outcome-new-user-inherits-table`](outcome-new-user-inherits-table.md). A user who replaced another inherited a table, or lost its grants.
- [`outcome-older-view-reads-null`](outcome-older-view-reads-null.md). A view from an older release could still read a lost column as NULL.
- [`outcome-overtaken-sending-keeps-temporary-table`](outcome-overtaken-sending-keeps-temporary-table.md). An overtaken sending that kept a temporary table got 40003 once.
- [`outcome-overtaken-sending-told-unknown`](outcome-overtaken-sending-told-unknown.md). An overtaken sending got 40003 although it had dropped its staging table.
- [`outcome-overtaken-sending`](outcome-overtaken-sending.md). A COMMIT succeeded although its writes to temporary tables were lost.
- [`outcome-portal-takes-late-snapshot`](outcome-portal-takes-late-snapshot.md). A cursor that was opened with Bind saw later changes.
- [`outcome-portals-outlive-their-transaction-state`](outcome-portals-outlive-their-transaction-state.md). Portals ran in a failed transaction and after a rollback, and READ ONLY could be taken back.
- [`outcome-published-key-told-failed`](outcome-published-key-told-failed.md). A published job got a definite error when it was sent again.
- [`outcome-query-before-key`](outcome-query-before-key.md). A published message got a definite error from a query that stood before its key.
- [`outcome-rename-swallows-insert`](outcome-rename-swallows-insert.md). A confirmed INSERT vanished at the COMMIT of a transaction that renamed its table.
- [`outcome-repeat-cannot-be-described`](outcome-repeat-cannot-be-described.md). A repeat whose table was gone never got its first outcome through asyncpg.
- [`outcome-repeat-drops-view-without-end`](outcome-repeat-drops-view-without-end.md). A repeat that could not replace a temporary view tried to drop it without end.
- [`outcome-repeat-leaves-wrong-temporary-table`](outcome-repeat-leaves-wrong-temporary-table.md). A repeat left a temporary table without the rows that it had confirmed.
- [`outcome-repeat-skips-temporary-writes`](outcome-repeat-skips-temporary-writes.md). A repeat confirmed writes to temporary tables that it had not made.
- [`outcome-repeat-stopped-by-error`](outcome-repeat-stopped-by-error.md). After an error, a repeat was told that it was another job, or never reached its outcome.
- [`outcome-repeat-uncovers-published-table`](outcome-repeat-uncovers-published-table.md). After a repeat, the name of a temporary table could mean a published one.
- [`outcome-repeated-copy-told-failed`](outcome-repeated-copy-told-failed.md). A published COPY was told that it failed when it was sent again.
- [`outcome-repeated-job-told-table-missing`](outcome-repeated-job-told-table-missing.md). A published job with parameters was told that its table was missing when it was sent again.
- [`outcome-replaced-user-gets-no-schema`](outcome-replaced-user-gets-no-schema.md). A message could no longer replace a user and that user's schema, and ROLLBACK TO left a user behind.
- [`outcome-reset-all-drops-key`](outcome-reset-all-drops-key.md). RESET ALL took the key from its transaction, whose repeat doubled the rows.
- [`outcome-review`](outcome-review.md). What an independent review of these fixes tried and found.
- [`outcome-rolled-back-transaction-uses-key`](outcome-rolled-back-transaction-uses-key.md). A pause of its coordinator failed a keyed transaction for good.
- [`outcome-rolled-back-write-stays-done`](outcome-rolled-back-write-stays-done.md). system.jobs said `done` of a write that was rolled back.
- [`outcome-search-path-not-folded`](outcome-search-path-not-folded.md). `set_config('search_path', 'SALES', false)` did not find the schema `sales`.
- [`outcome-second-begin-lifts-read-only`](outcome-second-begin-lifts-read-only.md). A second BEGIN made a read-only transaction writable.
- [`outcome-set-config-lifts-read-only`](outcome-set-config-lifts-read-only.md). `set_config` made a read-only transaction writable.
- [`outcome-settings-outlive-scope`](outcome-settings-outlive-scope.md). A setting that should have ended stayed in force.
- [`outcome-shared-view-fails-renames`](outcome-shared-view-fails-renames.md). Two transactions that changed different tables conflicted if one view read both.
- [`outcome-stale-prepared-statement`](outcome-stale-prepared-statement.md). After its table changed, a prepared statement returned values under other names, and stored garbage.
- [`outcome-system-query-mixes-moments`](outcome-system-query-mixes-moments.md). A statement that named a system table could see half of a COMMIT in ordinary tables.
- [`outcome-system-split-fails-transaction`](outcome-system-split-fails-transaction.md). The system's own split of a range failed a transaction.
- [`outcome-temporary-view-does-not-stop-drop`](outcome-temporary-view-does-not-stop-drop.md). Another session's temporary view did not stop a DROP.
- [`outcome-timeout-forgotten-at-takeover`](outcome-timeout-forgotten-at-takeover.md). A write that was taken over lost its `statement_timeout`.
- [`outcome-transaction-copy-behind-listing`](outcome-transaction-copy-behind-listing.md). In a transaction, a query with a system table could still see half of a COMMIT.
- [`outcome-twin-failure-told-unknown`](outcome-twin-failure-told-unknown.md). Of two sendings that failed at the same moment, one was told that the other "is still running".
- [`outcome-undone-statement-fails-commit`](outcome-undone-statement-fails-commit.md). A write that had failed still made its transaction conflict over its table.
- [`outcome-view-loses-folded-column`](outcome-view-loses-folded-column.md). A column that a view needed could be dropped, and was then read as NULL.
- [`outcome-view-made-during-column-change`](outcome-view-made-during-column-change.md). A view that was created during a change of its table's columns read other columns, or none.
- [`outcome-view-reads-namesake`](outcome-view-reads-namesake.md). A view read another table, which had been given the name of its dropped input.
- [`outcome-view-reads-other-column`](outcome-view-reads-other-column.md). A private view read another column after another session's renames.
- [`outcome-wrong-clock-forgets-key`](outcome-wrong-clock-forgets-key.md). A coordinator whose clock was a day ahead did not know a repeat.

## `stowage run` and `stowage sql`
- [`command-cli-mangles-arguments`](command-cli-mangles-arguments.md). Arguments lost their text without a locale.
- [`command-import-misplaces-folder-column`](command-import-misplaces-folder-column.md). An import put a folder's value into another column.
- [`command-import-rewrites-path`](command-import-rewrites-path.md). `import` read another file than the one named, or took a column from the working folder.
- [`command-night-repeats-after-upgrade`](command-night-repeats-after-upgrade.md). A night that the release before had begun was run again in full.
- [`command-review`](command-review.md). What an independent review of these fixes tried and found.
- [`command-run-calls-unknown-failed`](command-run-calls-unknown-failed.md). `stowage run` reported an unknown outcome as a failure.
- [`command-run-cannot-resume`](command-run-cannot-resume.md). `stowage run --night` could not resume some nights.
- [`command-run-destroys-before-reading`](command-run-destroys-before-reading.md). `stowage run` moved a backup behind what destroyed its rows.
- [`command-run-drops-statements`](command-run-drops-statements.md). `stowage run` dropped statements without a word.
- [`command-run-ignores-transactions`](command-run-ignores-transactions.md). `stowage run` ignored BEGIN and COMMIT, and destroyed the input of a failed job.
- [`command-run-keeps-corrected-failure`](command-run-keeps-corrected-failure.md). A failed job whose only correction was an earlier statement failed again.
- [`command-run-misses-linked-folder`](command-run-misses-linked-folder.md). `run` did not order a file's reader after its writer if one of them used a link.
- [`command-run-misses-some-paths`](command-run-misses-some-paths.md). `stowage run` did not order the jobs of a path that begins with a sign, or of a link to a new folder.
- [`command-run-misses-view-inputs`](command-run-misses-view-inputs.md). `stowage run` started a job before the table under its view was written.
- [`command-run-new-table-before-done-insert`](command-run-new-table-before-done-insert.md). A resumed night reported success although a new table should have got the rows of a job that was done.
- [`command-run-overtakes-unknown`](command-run-overtakes-unknown.md). `stowage run` added rows that a job of unknown outcome might still read.
- [`command-run-reads-after-rebuild`](command-run-reads-after-rebuild.md). `stowage run` moved a reader behind a table that is made from its own rows.
- [`command-run-reads-iceberg-too-early`](command-run-reads-iceberg-too-early.md). `run` did not wait for a later file that creates an Iceberg table.
- [`command-run-reads-too-early`](command-run-reads-too-early.md). `stowage run` started a job before one whose work it read.
- [`command-run-reformatted-transaction`](command-run-reformatted-transaction.md). A night could not be resumed after a finished transaction had been reformatted.
- [`command-run-repeats-night`](command-run-repeats-night.md). `stowage run --night` repeated finished jobs.
- [`command-run-repeats-output-in-doubt`](command-run-repeats-output-in-doubt.md). A resumed night could run a job again whose output may exist.
- [`command-run-repeats-reading-transaction`](command-run-repeats-reading-transaction.md). A night could not be resumed if one of its transactions only read.
- [`command-run-resumed-reader-sees-later-rows`](command-run-resumed-reader-sees-later-rows.md). A corrected job of a resumed night read rows that a later INSERT had added.
- [`command-run-skips-respelled-job`](command-run-skips-respelled-job.md). A resumed night called a job done whose spelling and search path had both changed.
- [`command-run-takes-pattern-for-url`](command-run-takes-pattern-for-url.md). `stowage run` took a regular expression for the root folder.
- [`command-run-takes-shared-pattern-for-url`](command-run-takes-shared-pattern-for-url.md). `stowage run` took every text of an export that looks like a path for its target.
- [`command-sql-drops-writes`](command-sql-drops-writes.md). `stowage sql` dropped rows and reported success.
- [`command-sql-ignores-write-errors`](command-sql-ignores-write-errors.md). `stowage sql` ignored output that it could not write.
- [`command-sql-leaves-transaction-open`](command-sql-leaves-transaction-open.md). `stowage sql` reported success for writes that it never committed.
- [`command-sql-rolls-back-with`](command-sql-rolls-back-with.md). `stowage sql` rolled back a change that begins with WITH.
- [`command-takes-client-time-zone`](command-takes-client-time-zone.md). `stowage sql` and `run` took the time zone of the client's machine.

## Running jobs
- [`job-aggregate-over-spilled-join-fills-heap`](job-aggregate-over-spilled-join-fills-heap.md). A GROUP BY over a join that spills filled the heap.
- [`job-compact-does-not-erase`](job-compact-does-not-erase.md). COMPACT left deleted rows on disk.
- [`job-compact-fails-on-dropped-join`](job-compact-fails-on-dropped-join.md). COMPACT failed if a stored join was dropped meanwhile.
- [`job-compact-files-share-no-holder`](job-compact-files-share-no-holder.md). COMPACT failed for good if no worker had all the files of one task.
- [`job-compact-misses-late-copies`](job-compact-misses-late-copies.md). COMPACT just after a write left two files in a slice.
- [`job-compact-misses-renamed-rewritten-partner`](job-compact-misses-renamed-rewritten-partner.md). COMPACT leaves deleted rows in a stored join whose partner has been both renamed and rewritten.
- [`job-compact-misses-stored-joins`](job-compact-misses-stored-joins.md). COMPACT left deleted rows in a stored join, within a transaction or after a rename.
- [`job-compact-then-rename-keeps-rows`](job-compact-then-rename-keeps-rows.md). If a transaction compacts a table and then renames or moves it, a stored join of another table keeps the deleted rows on disk.
- [`job-compact-then-schema-rename-keeps-rows`](job-compact-then-schema-rename-keeps-rows.md). If a transaction compacted a table and then renamed its schema, a stored join kept the deleted rows on disk.
- [`job-compact-transaction-pulls-file-back`](job-compact-transaction-pulls-file-back.md). An open transaction undid the repair that brings a task's files together.
- [`job-compaction-insists-on-one-worker`](job-compaction-insists-on-one-worker.md). COMPACT failed or hung while one worker had a fault, although every file had other holders.
- [`job-compaction-reorders-table`](job-compaction-reorders-table.md). Compaction changed the order of a table made with ORDER BY.
- [`job-copy-fails-on-one-broken-link`](job-copy-fails-on-one-broken-link.md). One broken link failed every large COPY.
- [`job-copy-waits-for-hung-worker`](job-copy-waits-for-hung-worker.md). A COPY waited for ever for a worker whose cores were blocked.
- [`job-drop-column-reorders-table`](job-drop-column-reorders-table.md). An ordered table was read out of order after a split and the drop of its last key.
- [`job-exists-cross-joins`](job-exists-cross-joins.md). An EXISTS over two tables that are linked through the outer row ran as a cross join.
- [`job-false-coordinator-deaths-fail-job`](job-false-coordinator-deaths-fail-job.md). Coordinators that were wrongly declared dead failed an innocent job.
- [`job-false-deaths-fail-job`](job-false-deaths-fail-job.md). Wrong declarations of death failed an innocent job.
- [`job-files-not-counted`](job-files-not-counted.md). The limit on a job's files counted partitions.
- [`job-freezing-job-taken-over-for-ever`](job-freezing-job-taken-over-for-ever.md). A job that only froze its coordinators was taken over without end.
- [`job-garbled-call-number-swaps-replies`](job-garbled-call-number-swaps-replies.md). One changed bit in a reply's header gave a query another job's rows, or made it hang.
- [`job-garbled-reply-loses-rows`](job-garbled-reply-loses-rows.md). A garbled reply between workers made a query leave out rows.
- [`job-hung-disk-hangs-copy`](job-hung-disk-hangs-copy.md). A COPY never ended if the disk under one of its chunks hung.
- [`job-hung-disk-hangs-job`](job-hung-disk-hangs-job.md). A job of one task never ended if its disk hung.
- [`job-hung-task-keeps-its-core`](job-hung-task-keeps-its-core.md). A task whose disk hung kept its core after its job had ended.
- [`job-join-with-empty-input-runs-on`](job-join-with-empty-input-runs-on.md). A join with an empty input still computed its other one.
- [`job-leads`](job-leads.md). Leads on jobs.
- [`job-link-drops-large-packets`](job-link-drops-large-packets.md). A link that dropped only large packets stalled a job for three minutes.
- [`job-many-exchanges-fill-heap`](job-many-exchanges-fill-heap.md). A join of nine small tables with many partitions filled the heap of every worker.
- [`job-many-jobs-requests-fill-heap`](job-many-jobs-requests-fill-heap.md). The exchanges of many small joins together filled every worker's heap.
- [`job-many-updates-lose-races`](job-many-updates-lose-races.md). UPDATEs failed with 40001 only because many were sent at once.
- [`job-merge-real-zero`](job-merge-real-zero.md). A MERGE on a REAL key overwrote -0 with 0.
- [`job-moved-table-told-missing`](job-moved-table-told-missing.md). A table that moved within the search path was said to be missing.
- [`job-moved-table-misses-comment`](job-moved-table-misses-comment.md). COMMENT, GRANT and RENAME were told that a table was missing while it moved within the search path.
- [`access-shared-name-taken-first`](access-shared-name-taken-first.md). In a cluster where everybody could take names, a user who posed as a colleague received rows.
- [`outcome-commit-undoes-erasure-and-layout`](outcome-commit-undoes-erasure-and-layout.md). A COMMIT undid another session's new definition of a layout, and its erasure of deleted rows.
- [`job-node-freezes-without-carriers`](job-node-freezes-without-carriers.md). A node could freeze for good while it loaded a class.
- [`job-one-broken-link-fails-writes`](job-one-broken-link-fails-writes.md). One broken link failed every write with a full exchange.
- [`job-ordered-table-read-out-of-order`](job-ordered-table-read-out-of-order.md). A table made with ORDER BY was read out of order.
- [`job-output-of-spilled-join-fills-heap`](job-output-of-spilled-join-fills-heap.md). The output of a join that spills filled the heap of a worker with an idle core.
- [`job-partitions-multiply`](job-partitions-multiply.md). A small table's partitions multiply each time that it is replaced by a copy of itself.
- [`job-rename-stalls-automatic-layouts`](job-rename-stalls-automatic-layouts.md). Renaming a table into the place of a join's partner stopped all automatic layouts.
- [`job-result-not-recomputed`](job-result-not-recomputed.md). A query failed if a worker was lost while its rows were being read.
- [`job-review`](job-review.md). What an independent review of these fixes tried and found.
- [`job-running-copy-fills-other-columns`](job-running-copy-fills-other-columns.md). A running COPY stored its values in other columns if the table's columns were changed.
- [`job-running-copy-fills-replaced-table`](job-running-copy-fills-replaced-table.md). A running COPY still filled other columns of a table that was replaced and then altered.
- [`job-second-layout-reorders-export`](job-second-layout-reorders-export.md). A second layout changed the order in which an ordered table was exported.
- [`job-shrunk-capacity-has-no-spare-places`](job-shrunk-capacity-has-no-spare-places.md). One user's endless jobs still starved the others once a coordinator's capacity had shrunk.
- [`job-sorted-write-fills-heap`](job-sorted-write-fills-heap.md). A write of many partitions, sorted by a long text, filled the heap.
- [`job-split-after-drop-reorders-table`](job-split-after-drop-reorders-table.md). An ordered table was read out of order after the drop of its last key and then a split.
- [`job-stored-join-self-join`](job-stored-join-self-join.md). A stored join broke a query that reads one of its tables twice.
- [`job-system-query-loses-its-files`](job-system-query-loses-its-files.md). A query that also read a system table lost its files to compaction, or to a DROP.
- [`job-system-query-waits-for-jobs`](job-system-query-waits-for-jobs.md). A query of system tables that also read an ordinary table waited behind running jobs.
- [`job-top-n-fills-heap`](job-top-n-fills-heap.md). ORDER BY with LIMIT filled the heap if its first rows were long.
- [`job-transactions-starve-update`](job-transactions-starve-update.md). An UPDATE failed with 40001 while another client appended to its table in transactions.
- [`job-unwritable-worker-fails-updates`](job-unwritable-worker-fails-updates.md). One worker that could not write failed every large UPDATE.
- [`job-update-of-many-files-fills-heap`](job-update-of-many-files-fills-heap.md). An UPDATE of a table with thousands of small files fills the heaps of the workers.
- [`job-watchdog-ends-full-worker`](job-watchdog-ends-full-worker.md). The watchdog of carriers could end a worker whose heap was full for a moment.
- [`job-window-string-agg-fills-heap`](job-window-string-agg-fills-heap.md). string_agg over a window filled the heap.
- [`job-worker-that-cannot-call-fails-jobs`](job-worker-that-cannot-call-fails-jobs.md). A worker that could not call the others had the healthy ones given up.
- [`job-worker-with-full-heap-lingers`](job-worker-with-full-heap-lingers.md). A worker with a full heap neither worked nor ended.

## External files and Iceberg
- [`external-busy-machine-refuses-import`](external-busy-machine-refuses-import.md). A query of more than 900 files was refused because its coordinator was busy.
- [`external-cancelled-export-unknown-for-good`](external-cancelled-export-unknown-for-good.md). CANCEL JOB left the key of a COPY at 40003 for ever.
- [`external-concurrent-overwrites`](external-concurrent-overwrites.md). Two COPYs with OVERWRITE deleted each other's markers.
- [`external-consumed-output-published-again`](external-consumed-output-published-again.md). A COPY to a folder was delivered twice if a consumer took `_SUCCESS` too, and the coordinator died.
- [`external-copy-discards-other-jobs-file`](external-copy-discards-other-jobs-file.md). A COPY to one file discarded other jobs' pending files.
- [`external-copy-error-although-published`](external-copy-error-although-published.md). A COPY reported a definite error although it had replaced the old output.
- [`external-copy-needs-hard-links`](external-copy-needs-hard-links.md). A COPY to a folder failed in a file system without hard links.
- [`external-copy-unknown-for-good`](external-copy-unknown-for-good.md). A short outage of the store left a COPY's key at 40003 for ever.
- [`external-csv-taken-for-other-format`](external-csv-taken-for-other-format.md). CSV that started with `PAR1` or a bracket was refused, and a first value lost its U+FEFF.
- [`external-damaged-footer-kills-coordinator`](external-damaged-footer-kills-coordinator.md). One wrong byte in a footer's length killed the coordinator.
- [`external-declared-char-keeps-spaces`](external-declared-char-keeps-spaces.md). A column of files that was declared CHAR(n) matched no condition, and a NUMERIC showed 16 places.
- [`external-declared-columns-read-as-null`](external-declared-columns-read-as-null.md). A declared column was read as NULL although the files had it.
- [`external-delta-table-read-by-glob`](external-delta-table-read-by-glob.md). A Delta Lake table was read with its deleted rows when named by a glob or a partition.
- [`external-dictionary-copied-for-each-row`](external-dictionary-copied-for-each-row.md). A small Parquet file with a long repeated text filled the heap.
- [`external-emptied-folder-confirmed`](external-emptied-folder-confirmed.md). A COPY was confirmed with a part of its files and no marker, if somebody emptied its folder while they appeared.
- [`external-empty-csv-cannot-be-read`](external-empty-csv-cannot-be-read.md). The CSV that a COPY of no rows had written could not be read back.
- [`external-export-not-synced`](external-export-not-synced.md). A COPY to a file system was confirmed before its last steps were on disk.
- [`external-false-claim-fails-job`](external-false-claim-fails-job.md). A task that acted on a false claim failed a job that was right.
- [`external-finalizing-hides-publication`](external-finalizing-hides-publication.md). After an upgrade was finalized, a job that had published could end with a definite error.
- [`external-folder-listed-twice`](external-folder-listed-twice.md). Two calls with one URL read different files.
- [`external-folder-named-incomplete`](external-folder-named-incomplete.md). A COPY into a folder called _INCOMPLETE made another's confirmed output unreadable.
- [`external-full-disk-spoils-export`](external-full-disk-spoils-export.md). A COPY that could not write its marker made the earlier output unreadable.
- [`external-glob-reads-half-published`](external-glob-reads-half-published.md). A glob read a part of the output of a COPY.
- [`external-gzip-rest-ignored`](external-gzip-rest-ignored.md). Damage at the start of a gzip member dropped all later rows.
- [`external-hunt`](external-hunt.md). What a new hunt in external files tried and found.
- [`external-iceberg-append-spoils-partitions`](external-iceberg-append-spoils-partitions.md). An INSERT into an Iceberg table made other rows vanish, after a column that once partitioned it was dropped.
- [`external-iceberg-as-of-drops-offset`](external-iceberg-as-of-drops-offset.md). `as_of` dropped the offset of a time.
- [`external-iceberg-bucket-name-taken`](external-iceberg-bucket-name-taken.md). An Iceberg table could not be bucketed by `k` if it had a column `k_bucket`.
- [`external-iceberg-commit-then-deletes-files`](external-iceberg-commit-then-deletes-files.md). An Iceberg INSERT deleted the files of its own snapshot.
- [`external-iceberg-deletes-kill-coordinator`](external-iceberg-deletes-kill-coordinator.md). Many position delete files filled the heap of the coordinator.
- [`external-iceberg-equality-deletes`](external-iceberg-equality-deletes.md). Equality deletes removed the wrong rows for two kinds of key.
- [`external-iceberg-expired-snapshot-appended-twice`](external-iceberg-expired-snapshot-appended-twice.md). An Iceberg INSERT was appended twice once its snapshot had been expired.
- [`external-iceberg-extreme-bound-skips-files`](external-iceberg-extreme-bound-skips-files.md). A condition with a constant at the end of its type's range skipped all files of an Iceberg table.
- [`external-iceberg-file-appended-twice`](external-iceberg-file-appended-twice.md). A data file that an Iceberg table listed twice got the deletes of only one entry.
- [`external-iceberg-namesake-in-file-without-ids`](external-iceberg-namesake-in-file-without-ids.md). A new Iceberg column got the values of an older one of its name.
- [`external-iceberg-old-snapshot-refused`](external-iceberg-old-snapshot-refused.md). An old Iceberg snapshot could not be read once a partition had the name that another column had then.
- [`external-iceberg-time-travel-pruning`](external-iceberg-time-travel-pruning.md). Time travel skipped files by the bounds of another column.
- [`external-iceberg-two-locations`](external-iceberg-two-locations.md). One job read two snapshots of an Iceberg table through two locations.
- [`external-iceberg-two-snapshots`](external-iceberg-two-snapshots.md). One job read two snapshots of an Iceberg table.
- [`external-iceberg-uuid-lost`](external-iceberg-uuid-lost.md). A new Iceberg table stored none of a UUID column.
- [`external-iceberg-wide-truncation-hides-rows`](external-iceberg-wide-truncation-hides-rows.md). Other engines missed rows that an INSERT wrote under a truncation of integers to more than 2^30.
- [`external-iceberg-wide-truncation-skips-files`](external-iceberg-wide-truncation-skips-files.md). Files were skipped in an Iceberg table whose integers are truncated to more than a billion.
- [`external-import-reads-incomplete-folder`](external-import-reads-incomplete-folder.md). The client's import read a folder with `_INCOMPLETE`.
- [`external-import-refuses-carriage-returns`](external-import-refuses-carriage-returns.md). `stowage import` refused a local CSV file whose lines end with carriage returns.
- [`external-input-silently-changed`](external-input-silently-changed.md). Five kinds of input were loaded with other values, rows or columns.
- [`external-int96-saturates`](external-int96-saturates.md). An INT96 timestamp out of range was read as another.
- [`external-last-review`](external-last-review.md). What an independent review of the last fixes tried and found.
- [`external-later-review`](external-later-review.md). What an independent review of the later fixes tried and found.
- [`external-leads`](external-leads.md). Leads about external files.
- [`external-lost-answer-fails-write`](external-lost-answer-fails-write.md). One lost answer of an S3 store failed a COPY to a folder or an Iceberg write with 58P01.
- [`external-mark-hidden-by-outage`](external-mark-hidden-by-outage.md). A passing failure of S3 could end a published COPY with "its output may exist".
- [`external-may-exist`](external-may-exist.md). A write outside the cluster could end with "its output may exist".
- [`external-old-job-writes-outside-again`](external-old-job-writes-outside-again.md). A restored catalog ran an old COPY again.
- [`external-other-format-read-as-nulls`](external-other-format-read-as-nulls.md). A file that was no CSV was read as rows of NULLs, or as none.
- [`external-output-not-synced`](external-output-not-synced.md). New folders, and the file of `stowage export`, were not synced.
- [`external-overlapping-urls-listed-apart`](external-overlapping-urls-listed-apart.md). A folder and a glob in it gave one job different files.
- [`external-paused-coordinator-overwrites`](external-paused-coordinator-overwrites.md). A paused coordinator replaced newer output when it woke.
- [`external-pending-file-taken`](external-pending-file-taken.md). A COPY to a single file was confirmed although somebody had deleted its pending file.
- [`external-planning-ignores-timeout`](external-planning-ignores-timeout.md). Planning that waited for a silent store could not be cancelled.
- [`external-planning-many-files`](external-planning-many-files.md). Planning a folder of thousands of files took far more than 3 seconds.
- [`external-provisional-table-left`](external-provisional-table-left.md). An Iceberg CREATE TABLE that failed after a takeover could leave its provisional table in a JDBC catalog.
- [`external-review`](external-review.md). What an independent review of these fixes tried and found.
- [`external-shared-prefixes-fill-heap`](external-shared-prefixes-fill-heap.md). A page of a few kilobytes decoded to more than the heap.
- [`external-short-chunk-hangs-workers`](external-short-chunk-hangs-workers.md). One small damaged Parquet file stopped every worker.
- [`external-silent-store-stalls-iceberg`](external-silent-store-stalls-iceberg.md). A silent store held up the Iceberg tables of all other locations.
- [`external-slow-planning-refuses-import`](external-slow-planning-refuses-import.md). The limit on the time of planning refused imports, and jobs that were taken over.
- [`external-store-ignores-conditions`](external-store-ignores-conditions.md). A store that ignores `If-Match` let a late request delete `_SUCCESS`.
- [`external-taken-file-published-again`](external-taken-file-published-again.md). A COPY to a single file runs again if its coordinator dies as the file appears, and another system takes the file away before the takeover.
- [`external-taken-folder-published-again`](external-taken-folder-published-again.md). A COPY to a folder ran again if its files were taken or replaced just as they had appeared.
- [`external-takeover-applies-copy-twice`](external-takeover-applies-copy-twice.md). A COPY that rewrote what it read was applied twice.
- [`external-three-urls-read-half-a-copy`](external-three-urls-read-half-a-copy.md). A job with three URLs in one folder could read half of a COPY.
- [`external-touched-file-confirmed`](external-touched-file-confirmed.md). A COPY was confirmed with the old file, if somebody had touched that and deleted the pending one.
- [`external-touched-file-taken-for-output`](external-touched-file-taken-for-output.md). A COPY was confirmed because somebody had touched the file that it was to replace.
- [`external-two-clusters-one-folder`](external-two-clusters-one-folder.md). Two COPYs that no catalog kept apart left a confirmed folder unreadable.
- [`external-unsynced-file-confirmed`](external-unsynced-file-confirmed.md). A COPY to a single file was confirmed although its folder could not be synced.

## SQL's values
- [`sql-old-view-lists-former-type`](sql-old-view-lists-former-type.md). A view of an earlier release was listed with its former types.
- [`sql-abs-taken-for-a-product`](sql-abs-taken-for-a-product.md). An absolute value could fail as a product that is too small.
- [`sql-asyncpg-float-beside-numeric-fails`](sql-asyncpg-float-beside-numeric-fails.md). A float from asyncpg failed beside any NUMERIC.
- [`sql-asyncpg-round-refuses-float`](sql-asyncpg-round-refuses-float.md). `round($1, 2)` failed for a float from asyncpg.
- [`sql-bitwise-not-precedence`](sql-bitwise-not-precedence.md). `~a & b` was `~(a & b)`.
- [`sql-catalog-queries-compare-and-group-wrongly`](sql-catalog-queries-compare-and-group-wrongly.md). Queries of the catalogs, and the arguments of EXECUTE, compared, summed and grouped otherwise than jobs.
- [`sql-catalog-queries-differ`](sql-catalog-queries-differ.md). Queries of the catalogs accepted ungrouped columns.
- [`sql-catalog-query-sees-half-a-commit`](sql-catalog-query-sees-half-a-commit.md). A query of information_schema could see half of another session's COMMIT.
- [`sql-catalog-results-in-utc`](sql-catalog-results-in-utc.md). A query of the catalogs showed instants in UTC.
- [`sql-char-is-not-padded`](sql-char-is-not-padded.md). Trailing spaces counted in a CHAR(n).
- [`sql-char-loses-padding`](sql-char-loses-padding.md). A CHAR(n) lost its padding beside other text and in queries of the catalogs, and a plain VARCHAR was compared with it as TEXT.
- [`sql-computed-column-refused-in-interval`](sql-computed-column-refused-in-interval.md). A computed DECIMAL column could no longer count days or months.
- [`sql-computed-value-forgets-its-type`](sql-computed-value-forgets-its-type.md). A deviation under COALESCE rounded halves down, and max of a CHAR(n) limited later writes.
- [`sql-create-from-stdin-drops-constraints`](sql-create-from-stdin-drops-constraints.md). CREATE TABLE FROM STDIN forgot its constraints.
- [`sql-create-index-search-path`](sql-create-index-search-path.md). CREATE INDEX failed under a search path.
- [`sql-ctas-rounds-later-writes`](sql-ctas-rounds-later-writes.md). A DECIMAL column of CREATE TABLE AS rounded later writes.
- [`sql-current-schema-is-public`](sql-current-schema-is-public.md). current_schema() was always public in a job.
- [`sql-custom-setting-reads-empty`](sql-custom-setting-reads-empty.md). A client's own setting read as an empty text.
- [`sql-date-widened-without-zone`](sql-date-widened-without-zone.md). date_trunc, date_bin and generate_series of DATEs ignored the zone.
- [`sql-decimal-join-overflows`](sql-decimal-join-overflows.md). A join of DECIMALs of very different scales overflowed.
- [`sql-decimal-math-in-doubles`](sql-decimal-math-in-doubles.md). Functions of exact numbers rounded their arguments.
- [`sql-default-ignores-its-type`](sql-default-ignores-its-type.md). The type of a DEFAULT was ignored.
- [`sql-default-time-zone`](sql-default-time-zone.md). A DEFAULT ignored a SET TIME ZONE in the same message.
- [`sql-documented-differences`](sql-documented-differences.md). Documented differences gave other values without an error.
- [`sql-drop-of-catalog-table-loses-races`](sql-drop-of-catalog-table-loses-races.md). DROP TABLE pg_class was tried 64 times, and failed as a lost race.
- [`sql-drop-subpartition-takes-other-rows`](sql-drop-subpartition-takes-other-rows.md). DROP SUBPARTITION dropped the rows of another value, or none of a CHAR(n).
- [`sql-edge-arguments-differ`](sql-edge-arguments-differ.md). Four forms at the edge gave another value than PostgreSQL.
- [`sql-execute-ignores-time-zone`](sql-execute-ignores-time-zone.md). EXECUTE read its arguments in UTC.
- [`sql-files-round-plain-numeric`](sql-files-round-plain-numeric.md). Files were still rounded on their way into a NUMERIC without a scale.
- [`sql-grouping-key-not-recognized`](sql-grouping-key-not-recognized.md). A key of GROUP BY was not recognized in the select list, so a query was refused or its subtotals were NULL.
- [`sql-high-power-cast-is-refused`](sql-high-power-cast-is-refused.md). A high power that became a DOUBLE was refused if it was tiny, or a key of GROUP BY.
- [`sql-high-power-overflows-before-its-cast`](sql-high-power-overflows-before-its-cast.md). A high power overflowed although the query wanted a DOUBLE.
- [`sql-huge-column-takes-spare-places`](sql-huge-column-takes-spare-places.md). A huge number in any column of a query's tables took the spare places of all its sums.
- [`sql-hunt`](sql-hunt.md). What a new hunt in SQL tried and found.
- [`sql-interval-days-become-hours`](sql-interval-days-become-hours.md). A day became 24 hours in CASE, aggregates and windows.
- [`sql-interval-fractions-differ`](sql-interval-fractions-differ.md). Fractions of an INTERVAL, and elements of a jsonb scalar, differed.
- [`sql-interval-hours-become-days`](sql-interval-hours-become-days.md). Hours wrapped at 24.
- [`sql-interval-literal-misread`](sql-interval-literal-misread.md). The standard's forms of an INTERVAL were read as seconds.
- [`sql-jdbc-rounds-to-earlier-scale`](sql-jdbc-rounds-to-earlier-scale.md). JDBC rounded a statement's numbers to the scale of its fifth run.
- [`sql-jsonb-acts-as-text`](sql-jsonb-acts-as-text.md). jsonb was compared and joined as text.
- [`sql-jsonb-with-places-is-no-integer`](sql-jsonb-with-places-is-no-integer.md). A jsonb number with places could not be cast to an integer.
- [`sql-last-fixes-review`](sql-last-fixes-review.md). An attempt to break thirteen fixes of SQL and of the commands.
- [`sql-last-review`](sql-last-review.md). What an independent review of the last fixes tried and found.
- [`sql-later-review`](sql-later-review.md). What an independent review of the later fixes tried and found.
- [`sql-leads`](sql-leads.md). Leads on SQL.
- [`sql-missing-schema-has-other-code`](sql-missing-schema-has-other-code.md). DROP and ALTER in a schema that does not exist failed with 42P01, where PostgreSQL gives 3F000.
- [`sql-missing-table-taken-for-system-table`](sql-missing-table-taken-for-system-table.md). Under a path of only `pg_temp`, a missing table was taken for a system table.
- [`sql-month-of-dates-depends-on-zone`](sql-month-of-dates-depends-on-zone.md). DROP SUBPARTITION of a month of DATEs did nothing in another zone.
- [`sql-nested-aggregate-internal-error`](sql-nested-aggregate-internal-error.md). An outer aggregate within another failed with XX000.
- [`sql-odd-texts-differ`](sql-odd-texts-differ.md). A few odd texts and casts gave another value than in PostgreSQL.
- [`sql-old-subpartitions-hide-rows`](sql-old-subpartitions-hide-rows.md). Subpartitions of the release before hid rows once their function had been corrected.
- [`sql-old-view-cannot-be-replaced`](sql-old-view-cannot-be-replaced.md). A view of the release before could not be replaced by its own text.
- [`sql-operands-keep-their-type`](sql-operands-keep-their-type.md). USING, NULLIF, lists, arrays and parameters gave a value another type than PostgreSQL does.
- [`sql-parameter-fails-its-description`](sql-parameter-fails-its-description.md). A statement with a parameter as a unit, a format or a window's number could not be prepared.
- [`sql-parameter-has-another-type`](sql-parameter-has-another-type.md). A parameter had another type than in PostgreSQL in round, in windows and as an array.
- [`sql-parameter-is-typed-at-each-use`](sql-parameter-is-typed-at-each-use.md). A parameter beside a CHAR(n) had another type than in PostgreSQL.
- [`sql-parameter-used-twice-is-cut`](sql-parameter-used-twice-is-cut.md). A parameter that was written to two columns was cut to the type of the first.
- [`sql-plain-numeric-drops-digits`](sql-plain-numeric-drops-digits.md). NUMERIC without a scale dropped digits.
- [`sql-product-of-few-places-vanishes`](sql-product-of-few-places-vanishes.md). A product of two NUMERICs with few places was rounded to those.
- [`sql-product-of-root-overflows`](sql-product-of-root-overflows.md). A product of a root overflowed at 1e15, and a variance could not be stored in a plain NUMERIC.
- [`sql-product-taken-for-quotient`](sql-product-taken-for-quotient.md). A stored product with exactly 16 places was rounded like a quotient.
- [`sql-rare-readings-differ`](sql-rare-readings-differ.md). Five rare forms gave another value than PostgreSQL.
- [`sql-rare-statements-differ`](sql-rare-statements-differ.md). Three rare statements ended otherwise than in PostgreSQL.
- [`sql-real-in-list`](sql-real-in-list.md). IN with a REAL compared DOUBLEs.
- [`sql-regex-captures-differ`](sql-regex-captures-differ.md). Regular expressions captured other text than PostgreSQL's.
- [`sql-review`](sql-review.md). What an independent review of these fixes tried and found.
- [`sql-rounded-variance-has-wrong-digits`](sql-rounded-variance-has-wrong-digits.md). A variance that was rounded or cast had only a DOUBLE's digits.
- [`sql-schema-of-column-ignored`](sql-schema-of-column-ignored.md). The schema in a column's name was ignored, so a DELETE removed the wrong rows.
- [`sql-second-review`](sql-second-review.md). What a second independent review of SQL's values tried and found.
- [`sql-series-in-a-choice-multiplies-rows`](sql-series-in-a-choice-multiplies-rows.md). generate_series in a CASE or COALESCE repeated or dropped the rows that did not choose it.
- [`sql-six-digit-date-misread`](sql-six-digit-date-misread.md). '240115' was a day of the year 2401.
- [`sql-small-wrong-values`](sql-small-wrong-values.md). Ten rare forms gave wrong values.
- [`sql-sometimes-right-forms-refused`](sql-sometimes-right-forms-refused.md). Forms that were right for some values were refused for all.
- [`sql-spare-places-overflow`](sql-spare-places-overflow.md). The spare places of CREATE TABLE AS made later jobs overflow.
- [`sql-spare-places-refuse`](sql-spare-places-refuse.md). CREATE TABLE AS refused a computed DECIMAL of more than 22 whole digits, and round(sum(x::numeric), 12) a tiny DOUBLE.
- [`sql-stored-jsonb-is-text`](sql-stored-jsonb-is-text.md). A jsonb that CREATE TABLE AS stored was compared as its text.
- [`sql-subpartition-wide-literal`](sql-subpartition-wide-literal.md). A large constant broke the pruning of subpartitions.
- [`sql-subpartitions-under-search-path`](sql-subpartitions-under-search-path.md). SUBPARTITIONED BY failed under a search path.
- [`sql-table-hides-pg-catalog`](sql-table-hides-pg-catalog.md). A user's table hid the table of pg_catalog that had its name.
- [`sql-text-read-another-way`](sql-text-read-another-way.md). Some spellings were read in another way than PostgreSQL reads them.
- [`sql-tiny-term-fails-its-sum`](sql-tiny-term-fails-its-sum.md). One tiny row made a sum of products or quotients fail.
- [`sql-to-char-garbles-patterns`](sql-to-char-garbles-patterns.md). to_char misread the keywords that it did not know.
- [`sql-to-date-ignores-pattern`](sql-to-date-ignores-pattern.md). to_date guessed when the text did not fit its pattern.
- [`sql-union-changes-jsonb`](sql-union-changes-jsonb.md). UNION, INTERSECT and EXCEPT changed the numbers in a jsonb.
- [`sql-using-keeps-narrow-integer`](sql-using-keeps-narrow-integer.md). USING merged an INTEGER and a BIGINT into an INTEGER.
- [`sql-using-keeps-narrow-type`](sql-using-keeps-narrow-type.md). A column merged by USING kept one side's type.
- [`sql-uuid-to-text-fails`](sql-uuid-to-text-fails.md). A cast of a UUID to text failed after a join.
- [`sql-view-cannot-be-replaced-after-growth`](sql-view-cannot-be-replaced-after-growth.md). CREATE OR REPLACE VIEW failed once the table had grown.
- [`sql-view-confuses-moved-tables`](sql-view-confuses-moved-tables.md). A view gave wrong rows after one of two tables of the same name had been moved.
- [`sql-wide-literal-widens-real`](sql-wide-literal-widens-real.md). A number such as 3.4e38 made a REAL a DOUBLE.
- [`sql-zones-ut-and-zulu-are-refused`](sql-zones-ut-and-zulu-are-refused.md). A timestamp could not end in UT or ZULU.

## Rights and secrets
- [`access-loopback-password-asked-for`](access-loopback-password-asked-for.md). While a local cluster was down, a process on its port could ask a client for its password.
- [`access-added-coordinator-unguarded`](access-added-coordinator-unguarded.md). Nobody guarded the ports of a coordinator that was added to a running cluster.
- [`access-admin-password-breaks-commands`](access-admin-password-breaks-commands.md). A local cluster's commands failed, and printed the password, if that had a sign in it.
- [`access-asyncpg-login-fails-at-random`](access-asyncpg-login-fails-at-random.md). One login in a few hundred with asyncpg failed.
- [`access-bounds-leak-to-other-user`](access-bounds-leak-to-other-user.md). A new range table took over the bounds of another user's table.
- [`access-bounds-sampled-before-filter`](access-bounds-sampled-before-filter.md). A new table's bounds were keys of rows that its query had left out.
- [`access-catalog-user-in-errors`](access-catalog-user-in-errors.md). The error of a failed login to an Iceberg catalog named catalog_user.
- [`access-comment-hides-user-statement`](access-comment-hides-user-statement.md). A comment after CREATE or ALTER kept a mistyped password in system.jobs.
- [`access-commit-after-revoke`](access-commit-after-revoke.md). COMMIT published writes after their user had lost the right to them.
- [`access-dropped-user-still-reads`](access-dropped-user-still-reads.md). A dropped user's session still read pg_stat_activity and its cursors.
- [`access-export-after-revoke`](access-export-after-revoke.md). A COPY to a URL was published after its user had lost the right.
- [`access-files-of-commands`](access-files-of-commands.md). An export followed another account's link, and the shell's history was open to all.
- [`access-files-open-to-all`](access-files-open-to-all.md). Every account of the machine could read a node's folder and a backup.
- [`access-folder-named-like-marker`](access-folder-named-like-marker.md). A user could keep anybody's COPY from ever ending, with a folder called _SUCCESS.
- [`access-given-schema-exchanged`](access-given-schema-exchanged.md). A user could still exchange a superuser's table that was older than her right to its schema.
- [`access-granted-table-carries-bounds`](access-granted-table-carries-bounds.md). A GRANT on a range table gave away the bounds that it took from another.
- [`access-grantee-loses-layout`](access-grantee-loses-layout.md). A grantee lost pruning and reuse on a copy, though she could read its source.
- [`access-guesses-at-many-names`](access-guesses-at-many-names.md). Guesses at many user names kept everybody at that address from logging in.
- [`access-http-login-lockout`](access-http-login-lockout.md). A client without a password kept other addresses from logging in over HTTP.
- [`access-hunt`](access-hunt.md). What a new hunt in rights and security tried and found.
- [`access-insert-into-taken-name`](access-insert-into-taken-name.md). After CREATE TABLE IF NOT EXISTS, a job inserted into the table of a user who had taken the name first.
- [`access-key-password-salt`](access-key-password-salt.md). A key's fingerprint of a password was salted without the cluster's identity.
- [`access-keys-in-job-text`](access-keys-in-job-text.md). A statement that failed kept a location's credentials in system.jobs.
- [`access-last-review`](access-last-review.md). What an independent review of the last fixes tried and found.
- [`access-later-review`](access-later-review.md). What an independent review of the later fixes tried and found.
- [`access-leads`](access-leads.md). The leads about rights.
- [`access-long-name-from-file`](access-long-name-from-file.md). A file's header got round the limit on names.
- [`access-loopback-session-relayed`](access-loopback-session-relayed.md). Without TLS, a process on a stopped coordinator's port took over a session.
- [`access-name-planted-in-search-path`](access-name-planted-in-search-path.md). A user's table took the place of one that came later in another's search path.
- [`access-names-can-be-squatted`](access-names-can-be-squatted.md). A user who took a name first received others' rows and queries.
- [`access-only-coordinator-unguarded`](access-only-coordinator-unguarded.md). While the only coordinator was down, a process on its port could ask for passwords.
- [`access-password-guessing`](access-password-guessing.md). Passwords could be guessed at the SQL port without pause or trace.
- [`access-plain-command-relayed`](access-plain-command-relayed.md). Without TLS, another account could take over the session of stowage sql.
- [`access-plans-of-temporary-tables`](access-plans-of-temporary-tables.md). A reader of all jobs and all tables saw plans over other users' temporary tables.
- [`access-quota-through-transactions`](access-quota-through-transactions.md). Transactions let a user publish any multiple of max_stored_bytes.
- [`access-refused-grant-holds-table`](access-refused-grant-holds-table.md). A GRANT that was refused held on to another user's table.
- [`access-review`](access-review.md). What an independent review of these fixes tried and found.
- [`access-simulation-tests-hang`](access-simulation-tests-hang.md). A simulation's test could hang for good after another in the same JVM.
- [`access-stored-join-lends-bounds`](access-stored-join-lends-bounds.md). The reader of a view copied a closed table's keys from a stored join.
- [`access-superuser-fills-exchanged-table`](access-superuser-fills-exchanged-table.md). A superuser's INSERT filled a user's table that he took for his own.
- [`access-symlink-race`](access-symlink-race.md). A folder that was swapped for a link led outside a location.
- [`access-taken-name-reloaded`](access-taken-name-reloaded.md). A user who took a name first still received what a superuser loaded under it.
- [`access-taken-name-still-replaced`](access-taken-name-still-replaced.md). CREATE OR REPLACE still filled a table whose name a user had taken first.
- [`access-teamwork-refused`](access-teamwork-refused.md). The rule for taken names refused users who share a schema or a table.
- [`access-tls-command-relayed`](access-tls-command-relayed.md). With TLS on, a local process could still take over the session of stowage sql.
- [`access-unnamed-keys-in-job-text`](access-unnamed-keys-in-job-text.md). A key without a name in a query of files stayed in system.jobs.
- [`access-url-from-parts-refused`](access-url-from-parts-refused.md). A URL whose scheme was a string of its own no longer parsed.
- [`access-view-maximum-in-column-type`](access-view-maximum-in-column-type.md). The reader of a view could find a hidden row's value from the type of a column.
- [`access-view-rows`](access-view-rows.md). The reader of a view could spell out the rows that it leaves out.
- [`access-view-statistics-steer-plan`](access-view-statistics-steer-plan.md). The reader of a view could find a hidden row's value from the plans that she got.
- [`access-view-stored-values`](access-view-stored-values.md). Values of a table reached the reader of a view in plans and range bounds.

## One client stops a node
- [`limits-catalog-filled-by-names`](limits-catalog-filled-by-names.md). Sixteen tables with very long names stopped the cluster for good.
- [`limits-catalog-heap-filled-by-tiny-tables`](limits-catalog-heap-filled-by-tiny-tables.md). Tables of one row and a million partitions filled the catalog's heap.
- [`limits-catalog-pages-not-bounded-in-bytes`](limits-catalog-pages-not-bounded-in-bytes.md). Large metadata of one user stopped repair and system.tables for everybody.
- [`limits-coordinator-frozen`](limits-coordinator-frozen.md). A few statements that computed for long froze a coordinator for everybody.
- [`limits-cursors-keep-their-tables`](limits-cursors-keep-their-tables.md). Cursors over a table with a large definition killed the coordinator.
- [`limits-ended-http-jobs-fill-heap`](limits-ended-http-jobs-fill-heap.md). Ended jobs of the HTTP API kept their statements.
- [`limits-grants-and-definitions`](limits-grants-and-definitions.md). One user could use up the cluster's grants, and its room for views and comments.
- [`limits-grants-on-long-names`](limits-grants-on-long-names.md). Grants on tables with long names stopped the catalog for good.
- [`limits-health-port-fills-heap`](limits-health-port-fills-heap.md). Long request heads at the health port killed a small node.
- [`limits-http-chunks-hold-memory`](limits-http-chunks-hold-memory.md). Unfinished HTTP requests used up the coordinator's network buffers.
- [`limits-http-unread-replies`](limits-http-unread-replies.md). One HTTP connection that never read killed the coordinator.
- [`limits-keys-with-names-fill-catalog`](limits-keys-with-names-fill-catalog.md). Keys that keep names could fill the catalog's heap.
- [`limits-large-answer-kills-catalog`](limits-large-answer-kills-catalog.md). One query of tables with large definitions killed the catalog's leader.
- [`limits-large-answers-at-once`](limits-large-answers-at-once.md). Many queries at once of tables whose definitions have tens of megabytes fill the heap of a small catalog's leader.
- [`limits-large-request-at-full-catalog`](limits-large-request-at-full-catalog.md). A nearly full catalog died of a large statement that it would have refused.
- [`limits-large-requests-at-once`](limits-large-requests-at-once.md). Many large statements at the same moment killed a majority of the catalog.
- [`limits-large-schema-stalls-catalog`](limits-large-schema-stalls-catalog.md). Renaming or dropping a large schema in a transaction stalled the catalog.
- [`limits-layout-generator-holds-all`](limits-layout-generator-holds-all.md). Choosing second layouts held the definitions of all of them, and read their tables in one answer.
- [`limits-leads`](limits-leads.md). Leads on limits.
- [`limits-long-read-starves-others`](limits-long-read-starves-others.md). One long query of system tables stopped every other large read of them.
- [`limits-lookup-slots`](limits-lookup-slots.md). Eight long queries of one user stopped everybody's reads of system tables.
- [`limits-metadata-kills-catalog`](limits-metadata-kills-catalog.md). Comments, defaults and views could fill the heap of every member of the catalog.
- [`limits-old-long-names`](limits-old-long-names.md). Objects with very long names from an earlier release could no longer be used.
- [`limits-open-transactions-take-reserve`](limits-open-transactions-take-reserve.md). One user's open transactions could stop everybody's tables from growing.
- [`limits-planning-has-no-bound`](limits-planning-has-no-bound.md). Some valid statements were planned for minutes, and ignored their timeout.
- [`limits-planning-kills-coordinator`](limits-planning-kills-coordinator.md). A large view, or many large statements at once, filled the coordinator's heap.
- [`limits-prepared-parameters`](limits-prepared-parameters.md). Prepared statements with many parameters killed the coordinator.
- [`limits-refused-batch-waits-for-each-message`](limits-refused-batch-waits-for-each-message.md). A batch that found no room waited 30 s for each of its messages.
- [`limits-review`](limits-review.md). What an independent review of these fixes tried and found.
- [`limits-savepoint-names-fill-heap`](limits-savepoint-names-fill-heap.md). Savepoints with long names filled the coordinator's heap.
- [`limits-small-result-refused-beside-large-statements`](limits-small-result-refused-beside-large-statements.md). A small request was refused while large statements of its user ran.
- [`limits-stage-cache-keeps-tables`](limits-stage-cache-keeps-tables.md). Forty queries of a table with a large definition, one after another, killed the coordinator.
- [`limits-taken-over-job-has-no-clock`](limits-taken-over-job-has-no-clock.md). A job that was taken over was planned without a clock.
- [`limits-unequal-members`](limits-unequal-members.md). A leader with more memory could fill the heaps of its followers.
- [`limits-unread-catalog-results`](limits-unread-catalog-results.md). Results that nobody read filled the coordinator's heap.
- [`limits-unread-http-answers`](limits-unread-http-answers.md). Answers of the job API that nobody read killed the coordinator.
- [`limits-unread-results-keep-their-tables`](limits-unread-results-keep-their-tables.md). Unread results of simple queries over a large table killed the coordinator.
- [`limits-unrecorded-poison-job`](limits-unrecorded-poison-job.md). A statement that killed a coordinator while it was planned went on to kill the next.

## Others
- [`build-clean-races-with-launcher`](build-clean-races-with-launcher.md). `./mvnw clean verify` raced with the build of `./stowage`.
- [`catalog-hunt`](catalog-hunt.md). What a new hunt in the catalog tried and found.
- [`catalog-last-review`](catalog-last-review.md). What an independent review of the last fixes tried and found.
- [`clients-last-hunt`](clients-last-hunt.md). A search for bugs in the clients and connectors.
- [`placement-and-repair-review`](placement-and-repair-review.md). What a review of co-location groups, scattered copysets and paged lists of files tried and found.
- [`copies-and-scheduling-review`](copies-and-scheduling-review.md). An attempt to break computed copies, several disks, kept work and pools.
- [`core-last-hunt`](core-last-hunt.md). What a last hunt in the core tried and found.
- [`engine-and-plans-review`](engine-and-plans-review.md). A model's attempt to break the new engine and plan rules.
- [`files-last-fixes-review`](files-last-fixes-review.md). An attempt to break eight of the last fixes.
- [`final-last-fixes-review`](final-last-fixes-review.md). Attempts to break the last five fixes.
- [`functions-hunt`](functions-hunt.md). What a new hunt in functions tried and found.
- [`held-last-fixes-review`](held-last-fixes-review.md). An attempt to break five late fixes.
- [`keys-ids-upgrade-review`](keys-ids-upgrade-review.md). An attempt to break key claims, ids, erasure, the closed cluster and the upgrade.
- [`keys-last-fixes-review`](keys-last-fixes-review.md). An attempt to break the fixes of keys, COMMIT and system tables.
- [`more-last-fixes-review`](more-last-fixes-review.md). An attempt to break eleven late fixes.
- [`numeric-and-types-review`](numeric-and-types-review.md). An attempt to break NUMERIC, the new types and ALTER COLUMN TYPE.
- [`operator-last-hunt`](operator-last-hunt.md). What a test of the operator's procedures tried and found.
- [`promise-last-hunt`](promise-last-hunt.md). The promise check, seeds 901 to 912, and requests that it does not send.
- [`scheduler-and-csv-review`](scheduler-and-csv-review.md). A model's attempt to break the task scheduler and the reading of CSV.
- [`second-review`](second-review.md). What a second review of the later fixes tried and found.
- [`storage-hunt`](storage-hunt.md). What a new hunt in storage tried and found.
- [`storage-last-review`](storage-last-review.md). What an independent review of the last fixes tried and found.
- [`storage-later-review`](storage-later-review.md). What an independent review of the later fixes tried and found.
- [`storage-second-review`](storage-second-review.md). What a second independent review of the catalog's log, stored files and jobs tried and found.
- [`storage-third-review`](storage-third-review.md). What an independent review of the later fixes tried and found.
- [`store-last-fixes-review`](store-last-fixes-review.md). An attempt to break the last fixes of storage, admission and external files.
- [`test-clusters-chose-one-port`](test-clusters-chose-one-port.md). Two clusters with `--port 0` chose the same port.
- [`test-first-login-timed-out`](test-first-login-timed-out.md). A benchmark could not log in to its new cluster in time.
- [`test-late-rollback-meets-new-snapshot`](test-late-rollback-meets-new-snapshot.md). The upgrade test knew only one of an old member's two refusals.
- [`test-listing-session-shared-by-threads`](test-listing-session-shared-by-threads.md). `ListingSnapshotTest` used one session from two threads, and failed now and then.
- [`test-network-faults-got-40001`](test-network-faults-got-40001.md). `NetworkFaultsTest` once saw a keyed transaction get 40001.
- [`test-simulated-client-skips-settling`](test-simulated-client-skips-settling.md). The simulation's clients did not settle their errors as the gateway does.
- [`test-simulation-not-repeatable`](test-simulation-not-repeatable.md). A simulated seed could take another course in another JVM.
- [`test-slow-network-near-its-limit`](test-slow-network-near-its-limit.md). `SlowNetworkTest` twice came near its limit.
