# Exports belong to their night

## The problem
A night that exports into its own input could read that export and double its rows, with the exit code 0. An export was known only by the receipt of a done COPY, and a reader was checked only if it could be matched with an earlier spelling of itself.
So [a corrected URL](bugs/night-corrected-copy-reads-its-own-export.md) or [a lost answer](bugs/night-export-in-doubt-taken-for-late-file.md) hid the export from the check.

**The invariant: after the exit code 0, no job has read an export of its night but those of the COPYs before it in the present files,** unless `--rerun FILE:LINE` or `--ignore-changes` has allowed that. `ExportingNightsFuzzTest` checks it against a model.

## Options
All were reasoned, and only the last was built.

| Option | Outcome |
|---|---|
| Take the URL from the job's recorded text | `system.jobs` keeps 4,096 characters, and a COPY has its URL at the end. |
| The command sends a note before each COPY | It costs a job for each export, and names exports that never began. |
| Leave the night's exports out of a job's listing | It would mend these nights instead of calling them stale. But a COPY may replace a delivered file, and one in doubt may have left somebody else's file at its URL. Leaving either out loses rows silently. It needs the version that each COPY found, which is part of the record below. |
| **The catalog enters the target in the receipt when it permits the publication, and a job that would list it is stale** | No COPY publishes before that command is logged, so it costs no round trip and no new format, and snapshots and backups have it. |

The state of such an export is `unseen` until the job finishes. `system.job_receipts` shows it for a job that has ended in doubt, so the command treats it as any other export of the night.

## Wrong guesses
- Checking only the jobs that run looked sufficient. But a load stayed done with the rows of an export whose COPY had since been pointed elsewhere. It is now stale. Its label keeps a digest of the withdrawn exports that the user has let it read, or it would stay stale for ever.
- A COPY in doubt that is still in the files was as dangerous as a corrected one, since only done COPYs counted as having replaced an input.

## Open problems
A COPY that ended in doubt before cluster version 8 has no recorded target. A file that has moved counts as another file, so if its URLs are corrected at the same time, its old exports count as those of a file that was left out.
The cluster has no evidence in either case. In the second it gets the same two commands as from a user who runs one file that exports, and then another that is meant to read that export. The changelog and the manual state these limits.

The rest is a plan, of which nothing is built. Its invariant is that after the exit code 0, the tables are what the present files make from the night's starting versions and its present inputs, with everybody else's writes kept.
A *unit* is a subpartition, a table without any, or an object's definition.

1. **The record.**
   - Keep a `Night` in the catalog under its user's id and its name, in snapshots and backups. It expires by the age of its last run, apart from the job history.
   - A run begins with one command that carries the steps (identity, digest of text and settings, title, edges) and returns a run number, which fences earlier runs. It renews a lease, so that a killed command shows as stopped.
   - A job names its night, run and step. Where `ReceiptWriter` now writes a receipt, the same logged command gives the step the version of each unit that it read, found and left. `exporting` adds the URL and `SingleFile.replacedVersion` to the night, where they stay when the step leaves the files.
   - The coordinator that plans a step writes its listing (URL, size and version, sorted) to a replicated file. The catalog keeps only that file's name, count and digest. Comparing two listings replaces `InputFingerprint`, and ends the limits of 200 marks and 30 entries, and so both open bugs in which a night is stale without cause.
   - The lister leaves out a night's export unless an earlier step writes it, if the COPY found no file there and the file has the version that it left. Otherwise the step is stale.
   - `system.nights` and `system.night_steps` show states, lineage and the critical path, with the visibility of `system.jobs`. They replace `NightGraphNotes` and the searches of `NightRecords`.
2. **Rewind and replay.**
   - A step is kept if its digest, the versions that it read and its listing are unchanged, and `--rerun` does not name it. Close the other steps over the later ones that read or edit what they write, and over the earlier ones that wrote a unit which must be put back.
   - Each connected set gets a `Workspace` that the night owns. Put back only the units that it reads or edits, by their files, since RESTORE empties second layouts and defeats patches. A step that replaces a whole unit needs no old version.
   - Carry others' later appends over as `CatalogTransaction.catchUp` does. One command publishes the workspace if no unit has changed meanwhile. Exports follow that, and one that a later step reads ends the set. A first run still publishes job by job.
   - A date of a backfill sees what later dates wrote as they found it, and their edits of the same unit are replayed with it.
3. **Four reasons for `stale`,** as a sealed type: somebody else has edited a unit that must be put back, a version has expired, an input is gone, or a write outside cannot be undone.
4. **Delete the old planner.** First let the fuzzers run both, with killed clients and coordinators: whatever the old one finishes, the new one must finish with the same tables. Then delete the `*Rule` classes, `RerunTrial`, `RerunTriggers`, `NightLedger`, `NightRecords` and what only they use. Keep `UnseenSubpartitionGuard` for expired versions, and the flags and exit codes. Nights without a record must be finished before the upgrade.
5. **Operators.** The command prints a missed deadline, and metrics count running, failed and late nights from the record. The console reads the two system tables, follows the newest run of an open night, forecasts only from an earlier run, and gives its requests a timeout.
6. **GRANT and temporary tables.** A GRANT is a step that edits its object's definition. The statements of a file from the creation of a temporary table to its last use are one step on one connection.
