# Leads about the catalog's members, from the review of d6fb2cd8

| Lead | Outcome |
|---|---|
| K33: a backup whose member freezes may wait 30 minutes | [The deadline is now 15 s without progress](backup-fails-while-leaders-disk-is-full.md). No member was frozen to try that. |
| K33: a drain of over 100,000 files may stall while deletion is suspended | By reading only: `ReplicaTracker.mayLoseRevokedReplica` lets revoked replicas of live files go during a suspension. Only 100,000 whose files have died since could fill the list. |
| K29: a worker with a full heap lingered | Not tried again; see [its entry](job-worker-with-full-heap-lingers.md). |
| K30: healthy workers are declared dead under overload | Not tried. |
| K56: a new leader may overlook a missing copy among 100 million files | Not tried. |
| K60: a worker that cannot write shows as `up`, and some bytes are not counted | Not tried, except that [repair's uncounted repeats](test-slow-network-near-its-limit.md) are gone. |
