# What an independent review of these fixes tried and found

**Attacked, on real clusters.**
- Views: conditions that fail on a hidden row, in joins, LATERAL, UPDATE, DELETE, MERGE and INSERT, over filtering, joining, masking and limiting views; a job's figures for right and wrong
  guesses; the layouts of copies; the system tables. They held, but for [the statistics](access-view-statistics-steer-plan.md), which is fixed.
- Bounds: [a granted table carries those of another](access-granted-table-carries-bounds.md), which was fixed later.
- Taken names: [files, system tables, STDIN and an empty table](access-taken-name-reloaded.md) got round the fix, and no longer do. Views and schemas held. IF NOT EXISTS, and values
  written in the statement itself, [were fixed later](access-taken-name-still-replaced.md).
- Credentials: more names of options, signed URLs and one quoted token [are now cut](access-keys-in-job-text.md). A key that is passed without a name, or put together by an expression, [was still kept](access-unnamed-keys-in-job-text.md)
  if it was given to `read_csv` or `read_parquet`. With CREATE LOCATION that did not reproduce.
- A stopped coordinator's port: [the commands are safe](access-plain-command-relayed.md), and so are other clients [while any coordinator runs](access-loopback-session-relayed.md).

**Attacked, in a unit test.** [Guesses at many names](access-guesses-at-many-names.md), which is fixed for users who have logged in before.

**Only read.** `PathHandle`; `system.view_inputs`, which adds only names that the user sees anyway; and the messages of errors added since 9b87dbd5, in which no value of another user's was found.

**Not tried.** The rights at COMMIT, the quotas, the limits on grants and definitions, and the modes of files, beyond their own tests; hard links; a suspended portal after DROP USER; files kept by an open transaction.

**EXPLAIN through a view** stays refused for a reader without SELECT on its inputs. No command or listed client sends it, and a plan without its counts and constants would be a new feature.

**Changed tests.** These fixes changed existing tests only for new parameters, or to add checks. `RollingUpgradeDriver` had to get another statement, since a node held
back to version 4 runs the old one, and docs/upgrades.md asks for that with each version. The same three things are checked of it: no coordinator runs it during the upgrade,
it gets 0A000 just before finalizing, and it runs just after. The table `upgraded` served only the old statement.
