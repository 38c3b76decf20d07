# Exports belong to their night

This describes the planner that [rewinding and replaying](night-mending.md) replaced. The invariant still holds, and a listing now leaves the night's later exports out.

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
