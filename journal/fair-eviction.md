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
| When does a full disk count? | At once if our own files filled it, and otherwise after five to ten minutes and the end of the running jobs | Only on a job's failure: a long write would fail several times, a fifth of a disk at a time. On any failed write of the worker: repair's third copy would evict, although no job lacks anything. Giving up only that worker's copies would need repair to know not to put them back. |

## Eviction for a job lost
Up to 04b6a0b5 a job that found the disks full ran its unfinished writing tasks again, into a sink that only counted, and history went if the output would then fit.
It had replaced two worse ways: the planner's estimate knows neither compression nor a join that explodes, and evicting a fifth at a time ends everything for a job that cannot fit.

It needed the free space of the future, and each reading of that was wrong in some way.

| Reading | What happened |
|---|---|
| From the attempt's start | It was up to five seconds old, and two versions went for nothing. |
| At the error | It is always zero. |
| Ten seconds later | [The job's own temporary files](bugs/history-evicted-for-update-that-fails.md) were not counted. |
| Less the worker's temporary files | [Too much went](bugs/history-evicted-for-anothers-temporary-files.md), once those were gone. |
| Less the attempt's own | [Versions went in vain](bugs/history-evicted-in-vain-beside-open-cursor.md) beside an open cursor. |

Room that is not reserved cannot be predicted, and a wrong prediction destroys what cannot be made again. So history now gives way only at the watermark, which depends on
what is stored and on no forecast. A job that needs more than the free fifth fails, and its error names PURGE. That removed about 400 lines, and a field from every task.

## What is left
- A file that two kept versions share counts as freed by either.
