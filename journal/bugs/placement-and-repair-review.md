# A review of placement, repair and paged lists of files

A model that had not written this code read it at 524fed50, and ran it on local clusters. None of these bugs was in a release.

## Found and fixed
| What happened | Cause | Fix | Test |
|---|---|---|---|
| A leader whose scratch file failed could **confirm a write that the other members refused.** | Ratis goes on applying entries after one has thrown. That was harmless while only a follower could fail to apply one. | A failed member applies nothing more. A read during which it fails is declined. | `RatisStateMachineTest`; none for the read |
| With racks of unequal size, a new cluster of many machines kept **all three copies in one rack** for some copysets. | The assigner mends racks while it evens loads, down to the lowest load at its start. The large rack's workers fell below that, and were skipped. | One more pass, for scattered placements. The ring's choices are part of old logs. | `CopysetScatterPolicyTest` |
| Other tables got no third copy while one of 150,000 files changed every second. | The survey took the newest table first, and that used up the round. | Half of a round goes to the tables that have waited longest. | `ReplicaSurveyTest` |
| Transactions that only appended failed with 40001, against the manual. | A large first INSERT or COPY widened its table, which is a new layout version. | It does so only where no other transaction can be hurt. The catalog checks that again at the commit. | `ColocationGroupsTest` |
| A reader's empty output widened all tables of its input's group to the whole cluster, for good. | It was estimated at over 1 GB, kept its group's id, and the others followed the widest. | An output that is estimated at over four times its inputs gets a new group. | `ColocationGroupsTest` |
| A range table that was made empty kept four partitions, however large its first load. | Its count was fixed when it was made, and looked declared. | An open scheme records that its count follows the width. | `ColocationGroupsTest` |

The fourth fix has a price. A transaction that loads a large batch into an empty table that it did not create writes through that table's few slices, and is spread afterwards.
Widening the empty table in a job of its own before the load would avoid that, and was not built.

## Tried, and found right
- Six sessions sent 9,400 random statements, half of them queries that were checked against a model, with groups forced down to their size. They mixed REGROUP with transactions, deletions, updates, ALTER TYPE, splits,
  second layouts and stored joins. Background jobs ended when the statements did.
- cbe1aa43 wrote 14 tables of various layouts on 17 workers of two cores. After the upgrade, 13 background jobs narrowed the tables and their second layouts. Counts and sums were right.
- That cluster, with two coordinators, grew to 26 workers under REGROUP and joins. A catalog member was killed as each of six workers registered; by the pause, it was the leader once. Two workers were killed at once:
  files with one copy got a second within eight seconds, without the wait for a reboot. Whenever it had settled, the workers' disks held exactly as many files as the catalog listed.
- 499 random clusters of unequal machines and racks, each through up to twelve changes of size. They showed only the fault with racks.
- The pager under one writer, two readers and frequent garbage collections, for 40 s. Its file stopped growing at three times the live bytes. At a limit on the file's size, every thread got an error.
- `REGROUP WITH` a table without SELECT, a view and a system table, and REGROUP of another's table, are refused.

Only read, not run: the direct codec, the confirmation of reads by a majority, and snapshots and backups of paged lists. Two coordinators were never made to repair at the same time.

## Left as it is
- Once a write has made a background REGROUP start again, later writes to that table wait until it is rewritten, at the pace of a background job. A table that always has an open transaction is never regrouped.
- A load from `generate_series` or from files is still trusted for its estimate, and may widen its group without need.
- A background REGROUP leaves stored joins stale, also after an upgrade.
