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
| When does a full disk count? | At once if our own files filled it or a job has failed for it, and otherwise after five to ten minutes | Only on a job's failure: a long write would fail several times, a fifth of a disk at a time. On any failed write of the worker: repair's third copy would evict, although no job lacks anything. Giving up only that worker's copies would need repair to know not to put them back. |

## What is left
- A job that is too large for the disks in any case still evicts all that it can, since nothing knows its size beforehand.
- A coordinator that takes over the trimming while another program has filled a disk knows no earlier reading.
- A file that two kept versions share counts as freed by either.
