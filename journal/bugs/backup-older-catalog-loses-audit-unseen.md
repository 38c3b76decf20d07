# An older catalog lost a file of the audit unseen

**Found by** a model that tested backups and history.

**How it showed.** After the restore of a catalog backup that was not the latest, the audit could not be read, `system.tables` showed no loss, and `stowage backup` failed for as long as the audit is kept.

**Cause.** The audit's stored table is compacted like any other, so an older catalog may name files that are gone. It was listed nowhere, and nobody could change it.

**Fix.** Superusers see it in `system.tables` while its `min_copies` is 0. Their `TRUNCATE system.audit` removes the files that no worker has, or only one that is down and drained, and is itself recorded.
It is refused if there are none, and in a transaction. The system does not do this by itself, since the files may be on disks that are yet to be mounted.

**Test.** `AuditTest`. Its `aSuperuserSeesThatItHasLostFilesAndCanGiveUpThoseAndNoOthers` also checks that a backup then names no lost file.

**Cost.** The lost records stay lost, as a gap in the ids.
