# On a slow link, large requests choked the catalog with repeats of themselves

**Scripts.** `raft-retries-choke-slow-link`

**Found by.** A model that tested the catalog on slow links.

**How it showed.** On a shared link of 30 Mbit/s, twelve INSERTs of 900 KB succeeded one after another. Sent at once, most of them ended with 40003.

**Cause.** A request had 2 s whatever its size, and was then sent again. Every sending was logged and replicated, so the repeats filled the link.
Ratis also sends a follower one message at a time, so a batch that outlasts an election timeout stops its heartbeats.

**Fix.** [A deadline now limits the time without progress](../progress-deadlines.md), for every call between nodes. The leader reports progress to its clients while a large batch is
on its way to a follower that answers, and `TransferHeartbeats` sends heartbeats beside that batch. The other limits on this path wait for as long: the room for large requests
in the client and in the member, the 30 s of a commit, and the 15 s for reading a large answer. Large requests and batches use the connection for rows.

**Test.** `RpcClientConnectionTest`. The script stays, because only a real link shows the whole path.

**Cost.** A frame of 27 bytes, up to four times a second, while a long message moves. A second connection to a member. A request that hangs in the leader is not given up while a follower is being sent much of the log.
