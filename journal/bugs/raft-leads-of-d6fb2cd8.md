# Leads about the catalog's members, from the review of d6fb2cd8

| Lead | Outcome |
|---|---|
| K33: a backup whose member freezes may wait 30 minutes | [The deadline is now 15 s without progress](backup-fails-while-leaders-disk-is-full.md). No member was frozen to try that. |
| K33: a drain of over 100,000 files may stall while deletion is suspended | By reading only: `ReplicaTracker.mayLoseRevokedReplica` lets revoked replicas of live files go during a suspension. Only 100,000 whose files have died since could fill the list. |
| K29: a worker with a full heap lingered | Not reproduced in five more runs of its script, on a machine with four runnable threads for each core; see [its entry](job-worker-with-full-heap-lingers.md). Its one failure came before the count was made to outlast an odd round. Three more runs, at a load of about 70 on 32 cores, ended after 38 to 50 s. A heap that was filled once and then left alone ended its worker after 41 s. One that was filled with arrays of 200 KB left room for heartbeats, and the idle worker stayed up; with a job every five seconds it ended in four runs of four. |
| K30: healthy workers are declared dead under overload | No fix is possible: a worker that gets no processor for six seconds cannot be told from a dead one, and P49 promises both that limit and that a mistake costs only time. That held when two workers of four were stopped for 8 s of every 11: six declarations, and five jobs with right answers. Hundreds of workers were not tried. |
| K56: a new leader may overlook a missing copy among 100 million files | [Fixed](store-new-leader-overlooks-missing-copy.md) |
| K60: a worker that cannot write shows as `up`, and some bytes are not counted | [Its error is now shown](store-unwritable-worker-looks-healthy.md), and [repair's uncounted repeats](test-slow-network-near-its-limit.md) are gone. A member shows as `down` if it takes over 2 s to answer. [`retry_bytes` is fixed, and `replica_bytes` is open](job-late-copies-miss-replica-bytes.md). |
| With one of three workers cut off from the others, INSERTs took 13 to 22 s beside a background split | The cut alone costs 12 s: so long took an INSERT before any split, and one into a table that needed none. The split's share was not told apart. It tries about 60 times in 30 s for its third copy, and may hold the table's writers at each try. That is left. |
