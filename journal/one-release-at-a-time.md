# One release at a time

**Problem.** Cluster version 5 was built to run beside version 4. That took branches at 84 lines of 44 files outside the state machine, 23 version constants and some 160 marks in
the schemas, and four known bugs existed only because of it. The redesigns of NUMERIC, types, keys and catalog objects all change messages between nodes, so each would have been written twice.
And no test opened what a released build had stored: the rolling upgrade's test ran the present build with a lowered version number.

**Choice.** A node refuses every other release. An upgrade is a stop and a start. The rolling upgrade's code was last in cbe1aa43.

## The recordings
The catalog's log holds commands, and a clean stop takes no snapshot, so the outcome of each old command is part of the stored format. Only the folders of real old builds can show that.
`scripts/record-cluster` fills a cluster twice, once before a snapshot and once after it, and saves the folder, a backup and the build's own answers.

| Question | Options | Outcome |
|---|---|---|
| Size | A zip took 1.47 MB, since it cannot see that files have three copies. A tar.gz with the copies side by side takes 0.63 MB. | tar.gz |
| Job keys last a day | Test the keys only in the catalog's module; run the test under a false clock; record under one | Recorded in the year 2090, so the test needs no tool |
| A member's card holds its ports | Fixed ports would collide between test runs | The test rewrites the ports and the card's checksum |

They found three things at once. Version 4 cannot declare a subpartitioning under a search path. Its view of `date_trunc` of a DATE now gives a TIMESTAMPTZ, which is a correction, and the test says so.
And a table whose subpartition function had been corrected **could never be compacted**, at cbe1aa43 too: the rows got their new values, and the catalog refused the commit because a subpartition's count had changed.
So its deleted rows could not be erased. Such a compaction now says that it regroups. Relaxing the check for all commands would have been wrong, since an old log may hold a commit that was refused, and whose files are gone.

## The backup
| Option | For | Against |
|---|---|---|
| An image of the state, written by the new release just before it migrates | One file, like `catalog backup` | It has passed through the new release's replay and codecs. A bug in those is the likeliest reason to go back, and each new field of the image would make the old release refuse it. |
| The operator takes one with the old release | No code | It replaces the operator's own, is easily forgotten, and at version 4 keeps no files |
| **Each member copies its files, unread** | The old release can open it by construction | Going back takes a backup and a restore from the copies, because the other nodes know later numbers |

The first thought was to pin the tables' current versions, as an ordinary backup does. That is not enough. One member's copy may end in a commit that was never confirmed, and that the new release cut off.
The old release could then elect that member and publish the commit, whose files would be gone. So the migration also keeps the files of every attempt so far.

## When it migrates
The leader logs the migration before it answers any request, so no new command ever meets old state. One command is atomic, which is all that a kill needs. A member's card changes only after its copy is synced and renamed.
Views cannot be bound in the state machine, which has no binder and must give the same result in every later release. A coordinator does it, and sends only the types. The catalog keeps a flag until that is done.

## The tests that were replaced
`RollingUpgradeTest` and `bench faults --upgrade` needed the held-back build, which is gone. `UpgradeTest` kills all nodes at four moments of migrating the real recordings. It has no load, since CI has no old build.
`bench faults --upgrade-from` and the promise check's `--upgrade-from` keep their load and their checkers.

The first run from version 4 failed. Every job that was in flight at the stop got 40003 for ever, as if its key could not be compared. Version 4 stored a session's time zone with the job, but a key
counted as comparable only without one, and JDBC always sends one, here `Etc/UTC`. The recordings had missed it, since their client sends none. The stored zone is now compared with the repeat's.

| Run | From | Outcome |
|---|---|---|
| `bench faults`, 1,972 jobs | Version 5 | Every promise held |
| `bench faults`, with the same seed before and after the fix above | Version 4 | Broken, and then held with 1,105 jobs |
| Promise check, seed 961, before it had the workload `resent` | Version 5 | Held |
| Promise check, seed 962 | Version 5 | **Broken**, only by requests of `resent` that the old release had answered first: it keeps no rows of a keyed query, and keys only the first part of a batch. One such batch was in flight at the stop, and got 40003 from then on, as the manual says. No job was missing from the history. |
| The same, with `--once-finalized resent`, so that those clients meet only the new release | Version 5 | Held |

Going back was tried by hand with both old builds, after a table had been dropped under the new one. Both then had its rows.
