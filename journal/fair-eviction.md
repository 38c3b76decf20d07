# Which history gives way, and when

## The problem
Eviction ended the oldest versions of all users while any limit was exceeded. So one user's 120 TRUNCATEs of a wide table ended everybody's history, and so did another program that filled one disk for
eight seconds, although that freed a few kilobytes.

## The options
All were reasoned, and none was timed.

| Question | Choice | What lost, and why |
|---|---|---|
| What limits records that cannot be evicted? | A room of their own for each user, as large as that of all evictable ones | A share of one common room lets one user's retention evict others' versions, or refuse others' writes. The price is that the members' disks must hold a room for each such user. |
| How are records measured? | Before compression, when the version is kept | The real size depends on zstd, and members must refuse the same commands. The real total still decides when eviction starts. |
| Whose versions go? | Those of the owner who has the most | The oldest of all: whoever writes fastest then sets everybody's retention. |
| Who chooses them? | The coordinator, which logs their numbers | Choosing within the command would freeze the policy in the log, and a search for versions on one worker would hold the catalog's lock. |
| When does a full disk count? | At once if our own files filled it or a job's measured output needs it, and otherwise after five to ten minutes and the end of the running jobs | Only on a job's failure: a long write would fail several times, a fifth of a disk at a time. On any failed write of the worker: repair's third copy would evict, although no job lacks anything. Giving up only that worker's copies would need repair to know not to put them back. |
| How much does a job need? | The attempt that found no room runs its unfinished writing tasks again, into a sink that only counts. It stops beyond all free and evictable space. | The planner's estimate knows neither compression nor a join that explodes. Evicting a fifth at a time ends everything for a job that cannot fit. |
| Which reading of free space counts then? | One from ten seconds after the failure | Both others were tried on real disks. The one from the attempt's start was up to five seconds old, and two versions went for nothing. The one at the error is always zero. |

## What is left
- Only a table's data files, and the temporary files beside them, are measured. A COPY's unsorted input, deletion vectors and background jobs get no room beyond the fifth that is kept free.
- Another job may take the room that was made.
- A file that two kept versions share counts as freed by either.
