# What an independent review of these fixes tried and found

**Attacked, on real clusters.**
- Views: conditions that fail on a hidden row, in joins, LATERAL, UPDATE, DELETE, MERGE and INSERT, over filtering, joining, masking and limiting views; a job's figures for right and wrong
  guesses; the layouts of copies; the system tables. They held, but for [the statistics](access-view-statistics-steer-plan.md), which is fixed.
- Bounds: [a granted table carries those of another](access-granted-table-carries-bounds.md), which was fixed later.
- Taken names: [files, system tables, STDIN and an empty table](access-taken-name-reloaded.md) got round the fix, and no longer do. Views and schemas held. IF NOT EXISTS, and values
  written in the statement itself, [were fixed later](access-taken-name-still-replaced.md).
- Credentials: more names of options, signed URLs and one quoted token [are now cut](access-keys-in-job-text.md). A key that is passed without a name, or put together by an expression, [was still kept](access-unnamed-keys-in-job-text.md)
  if it was given to `read_csv` or `read_parquet`. With CREATE LOCATION that did not reproduce.
- A stopped coordinator's port: [the commands are safe](access-plain-command-relayed.md), and so are other clients [while any node runs](access-only-coordinator-unguarded.md).

**Attacked, in a unit test.** [Guesses at many names](access-guesses-at-many-names.md), which is fixed for users who have logged in before.

**Only read.** `PathHandle`; `system.view_inputs`, which adds only names that the user sees anyway; and the messages of errors added since 9b87dbd5, in which no value of another user's was found.

**A later review** sent some 90 statements as a user without rights, as one who may only write, and as a former superuser: to `pg_catalog`, the system tables, PREPARE, cursors, stored joins, and
UPDATE, DELETE and MERGE that name a column in roundabout ways. All held, and so did the modes of a cluster's files after a backup and a rotation. It read `PathHandle`, `FileSystemObjectStore`, Iceberg's files, the job API,
the advisor, the checks at COMMIT and the limiter of logins, and found no way in. It found [sampled bounds](access-bounds-sampled-before-filter.md), [those of a stored join](access-stored-join-lends-bounds.md),
[the search path](access-name-planted-in-search-path.md) and [two files of the commands](access-files-of-commands.md). [The leads](access-leads.md) have the rest.

**Not tried.** The quotas, and the limits on grants and definitions, beyond their own tests.

**EXPLAIN through a view** stays refused for a reader without SELECT on its inputs. No command or listed client sends it, and a plan without its counts and constants would be a new feature.

**Changed tests.** These fixes changed existing tests only for new parameters, or to add checks. `RollingUpgradeDriver` had to get another statement, since a node held
back to version 4 runs the old one, and docs/upgrades.md asks for that with each version. The same three things are checked of it: no coordinator runs it during the upgrade,
it gets 0A000 just before finalizing, and it runs just after. The table `upgraded` served only the old statement.
