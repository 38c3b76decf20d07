# A write that fails once

**In short.** After a failed write, a member restarts Raft and rejoins as if its process had restarted.

## The problem
A catalog member whose log write had failed once stayed broken and reported `up`. Two such members stopped the cluster.

The member already started Ratis again whenever Ratis stopped, and the comment there said that a full disk stops it. That was a wrong
guess. Ratis's log worker remembers the first error, fails every later write with it, and leaves the server running. It tells only the
state machine, through `notifyLogFailed`, which we did not implement.

The fault tests had filled members' disks some twenty times without finding this. Our explanation is that Ratis allocates 4 MB of log at a
time, so a disk that is full for ten seconds rarely refuses it anything.

## Options
| | |
|---|---|
| Retry the write | After a failed sync the kernel may have dropped the dirty pages, and a second sync then succeeds without them. Ratis also has no way to clear the error. |
| End the process | Right, but it needs a supervisor, which a local cluster does not have. |
| Start Ratis again, and vote at once | The process remembers what it had confirmed, so it could check the reloaded log against that, and would need no other member. But that is a second way back into the group, and only the first has been simulated. |
| **Start Ratis again, and rejoin as after a restart** | Nothing on the disk is trusted, and no new protocol is needed. |

The price is [rejoining's](rejoin.md): of three members, all must be running. A write error on one while another is away stops the
catalog until that one is back.

A rejoin costs the others an election, so the member first writes and syncs 4 MB, once a second, until that succeeds. Errors in writing
a term, a vote or a received snapshot end the run of Ratis too, since it changes those in memory before it writes them.

## A full disk emptied the vote
[A long run](fault-testing.md#runs) showed that a failed write can also destroy what was there. Ratis writes its term and vote to a new file, and renames that
into place when it is closed, even if the write failed. The member then found an empty file, took its log for damaged and set it aside. Another member's
log had really been damaged in the same second, so two of three were blank, and the catalog rightly refused to start.

An empty file is now written again, with no vote, and the log is kept. [Rejoining](rejoin.md) invalidates all earlier
terms and votes at every start, and the epochs that it needs are promised in our own file. Restoring the term from memory would
not survive a kill. The simulation does not model a member that forgets only its term, so this rests on that argument and on one
test in `CatalogServerTest`.

A review found no way for this to lose a write with three or five members. But the term was at first restored as 0, and a lone member could
then elect itself in term 1 before it had rejoined, below the term of its own log. So a lone member refused to start on an empty file. The
term is now restored as the highest in the log or the snapshot (`RaftFolderRecovery`), and a lone member starts too. It may use a term
again in which it wrote nothing, which is harmless when nobody else votes.

## The fault
`WRITE_ERRORS` sets the running process's limit on file size to 0 with `prlimit`. Every write to a file then fails, also into allocated
space, and it needs no privileges. It does not make a sync fail by itself, nor a read. The fault counts only if a member says that it is
not up, and if a COPY through a coordinator fails and later succeeds. For a worker, the harness sees only that the limit was in force.

The process's own log is a file too, so the member's first report is lost, as it would be on a full disk. It now repeats the reason when
it comes back.

At 9615486, eight seconds of this on two members left all three `up`, and an INSERT sent half a minute later was not answered.
`CatalogDiskWriteErrorsTest` now does the same.

## Workers and coordinators
They needed no change. A worker declines the task, which runs elsewhere, and remembers nothing of it. A coordinator writes only the input
of a COPY. Both stay `up`, because they still serve reads, and a worker that left would start repairs for nothing. A worker whose disk
never recovers shows only as retries.

`bench faults --kinds write_errors --faults 18 --workers 4`, on a busy machine: 5,289 jobs, all confirmed, with 904 retries. One
episode affected two of the three members at once.
