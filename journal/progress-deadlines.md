# Deadlines that follow progress

**In short.** A call's deadline starts again whenever its bytes move, so nothing is repeated because a link is slow.

## The problem
Two scripts showed calls that were given up while they were on their way, and then sent again behind themselves:
[large statements](bugs/raft-retries-choke-slow-link.md) and [a member's catching up](bugs/raft-member-on-slow-link-never-catches-up.md).
The deadlines must stay short all the same, since a client should leave a frozen leader within 2 s.

## Options
Only the last was built.

| | Why not |
|---|---|
| A deadline that grows with the size | It guesses a slowest link. A small request behind large ones still fails, and a frozen peer is noticed late. |
| Smaller batches | One entry may have 16 MB. |
| Watch what the socket takes | Its buffer holds megabytes, which is many seconds of a slow link. |
| Count any traffic on the connection as progress | A call whose handler hangs would never end on a busy connection. |
| **The receiver reports progress, for one call and those after it** | |

A server sends a PROGRESS frame while a long request arrives, while an answer is queued, and while a handler says that it waits for bytes elsewhere.
A client sees for itself that a long answer is arriving. Only finitely many calls come before any call, so each deadline still ends.

## What is left
Messages of up to 64 KB report nothing, so very many of them at once can still miss a deadline. A request that a follower passes on to the leader is kept waiting only if it is large.
