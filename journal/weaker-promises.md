# Where the documents promised less

[The list of promises](promises-audit.md#where-the-documents-promise-less) names fifteen places where the documents promised less than the brief, or than they once did.
For each, the stronger promise must be **kept**, be shown **impossible**, or be listed as an **open** bug with a script. The same goes for those of
[the open problems](README.md#open-problems) that break a promise. This audit was made by a model that wrote none of the system. It rests on the entries that it links to,
on [the promise check](promise-check.md), and on trying what neither settled.

[A page of the manual](../README.md#known-issues) lists every open bug, also those that were found after this audit.

## W1 to W15
| | The stronger promise | Verdict |
|---|---|---|
| W1 | A job fails only for a fault | **Kept** for faults: the brief allows a clean failure, the check demands a fault for each, and [lost results are computed again](bugs/job-result-not-recomputed.md). Races with older jobs [no longer count](bugs/job-many-updates-lose-races.md). **Open** for a write that reads both a long listing and a busy table: [`outcome-listing-write-loses-every-race`](bugs/outcome-listing-write-loses-every-race.md). |
| W2 | PostgreSQL's meaning | **Kept** for the four that it names: [a subquery's order](bugs/sql-documented-differences.md), [days of intervals](bugs/sql-interval-days-become-hours.md), [CHAR(n)](bugs/sql-char-is-not-padded.md) and [ungrouped columns](bugs/sql-catalog-queries-differ.md). Other values still differ, and are **open**: [`sql-trailing-zeros-differ`](bugs/sql-trailing-zeros-differ.md), and the other `sql-*` among [the known issues](../README.md#known-issues). |
| W3 | Two machines have the output when a job is done | **Kept** as far as can be: the holders are called before [a job's commit](bugs/replica-commit-counts-dead-holder.md) and [a transaction's](bugs/replica-transaction-commits-on-dead-holder.md). Noticing a loss after that call is **impossible**. |
| W4 | Writes outside the cluster are atomic, and a key settles them | **Kept** for [keys](bugs/external-copy-unknown-for-good.md), [cancels](bugs/external-cancelled-export-unknown-for-good.md), [paused coordinators](bugs/external-paused-coordinator-overwrites.md) and [rights](bugs/access-export-after-revoke.md). **Impossible** [once the evidence is destroyed](bugs/external-may-exist.md). That a folder's files appear one by one cannot be helped in S3, and is **open** for file systems: [`external-folder-appears-file-by-file`](bugs/external-folder-appears-file-by-file.md). Also **open**: [a single file that is taken away at once](bugs/external-taken-file-in-doubt.md), and [a late CREATE in some REST catalogs](bugs/external-iceberg-create-after-drop.md). |
| W5 | The hour of the third copy does not start again | **Kept**: [it outlasts the coordinators](bugs/replica-copy-deadline-starts-again.md). |
| W6 | A key stands for its COPY's rows, and for its whole transaction | **Kept** for [the rows](bugs/outcome-key-drops-other-write.md). **Impossible** for an error that is answered before the key is sent: [`outcome-late-key`](bugs/outcome-late-key.md), and for [a message that is sent to both releases](bugs/outcome-message-key-across-releases.md). |
| W7 | A keyed job survives its connection, and returns its first outcome | **Kept** for writes: [one that cannot go on leaves its key free](bugs/outcome-lost-job-uses-key.md). **Open** for a query's rows: [`outcome-keyed-query-has-no-rows`](bugs/outcome-keyed-query-has-no-rows.md). |
| W8 | `done` includes published | **Kept** once the transaction has ended: [a write that is rolled back becomes `cancelled`](bugs/outcome-rolled-back-write-stays-done.md). Until then it is `done`, as its client was told (P27). The check now judges this under faults. |
| W9 | No more bytes are shuffled than the naive plan's | **Kept** as the agreed interface and design now define both: the first puts copies, repeats and results outside the figure, and the second gives the naive plan the transformations. Seven joins with estimates that were made to mislead also moved less than the naive plan *without* transformations, but [nothing proves that bound](transformation-rules.md#the-naive-twin). |
| W10 | Planning takes under 3 seconds | **Kept** in processor time, by [a clock](bugs/limits-planning-has-no-bound.md) and [a limit on listing](bugs/external-planning-many-files.md); what cannot be planned by then is refused. A paused or starved coordinator takes longer by the wall clock, which may be what [five of the fuzzer's queries](long-runs.md) met. |
| W11 | One job cannot take the cluster down | **Kept**: [a large plan is recorded early](bugs/limits-unrecorded-poison-job.md), and [large statements](bugs/limits-large-requests-at-once.md) and [unread results](bugs/limits-unread-results-keep-their-tables.md) are charged. |
| W12 | Congestion fails nothing, and the design holds on 1,000 machines | **Kept** for congestion. A worker that is starved of processor time can be declared dead, which [now costs only time](bugs/job-false-deaths-fail-job.md). The run on 1,000 machines is **not settled**, and no script on one machine can show it. Its likely cause [is fixed](bugs/job-one-broken-link-fails-writes.md), as [80 workers with cut links](earlier-runs-at-scale.md#eighty-workers-with-cut-links) show. |
| W13 | Confirmed data is never lost, and a member catches up first | **Kept** in that a catalog that has lost writes stops, and deletes nothing. The rest is **impossible**: [the three arguments](bugs/raft-leads.md#the-weak-spot-w13). |
| W14 | Transactions mean what they do in PostgreSQL | **Kept**: [modes are enforced or refused](bugs/outcome-modes-ignored.md), and [keyed messages](bugs/outcome-keyed-transaction-split.md), [batches](bugs/outcome-batch-half-published.md) and [`stowage run`](bugs/command-run-ignores-transactions.md) are atomic. See also the `outcome-*` among the known issues. |
| W15 | Views hide rows, links lead nowhere, and sessions cannot be taken over | **Kept** for [views](bugs/access-view-rows.md), [links](bugs/access-symlink-race.md) and [sessions](bugs/access-loopback-session-relayed.md). See also the `access-*` among the known issues. |

## The open problems
Those not named here are missed targets of speed, missing features that are refused with an error, untidy code, or things that were not measured or tested.

| Problem | Verdict |
|---|---|
| A wrong answer is not ruled out on 1,000 machines; healthy workers are declared dead under overload | See W12. |
| A running task is never preempted | It breaks P42. It is fixed for the long jobs of a few users, and **open** for those of many: [`job-long-tasks-starve-other-users`](bugs/job-long-tasks-starve-other-users.md). |
| Beyond 64 changes at once, some fail | See W1. |
| Another session's temporary views do not prevent a DROP | It broke P75, and is **fixed**: [`outcome-temporary-view-does-not-stop-drop`](bugs/outcome-temporary-view-does-not-stop-drop.md). |
| A transformation can raise the naive bound | See W9. |
| Planning's bounds are not proved, and all files under a URL are listed | See W10. |
| Four of the fuzzer's queries run for minutes | Slow, but right, and they can be cancelled. [Partly fixed](bugs/job-join-with-empty-input-runs-on.md). |
| Cancelling a write to a million partitions took 2.4 s | Not reproduced: a table of 250,000 ranges is now refused for the size of its definition. The check times cancels, and none took half a second without a fault. |
| A long transaction can lose every race | It gets 40001 for a listed conflict, which P70 allows. |
| Compaction merges only the files of one worker | P36 sets no number of files, and the rows are right. |
| `retry_bytes` misses some repeats; a worker that cannot write shows as `up`; a member once showed as `down` | Figures that no promise rests on |
