# A member behind a slow link never caught up

**Scripts.** `raft-member-on-slow-link-never-catches-up`

**Found by.** A model that tested the catalog on slow links.

**How it showed.** A member that had missed 4 MB of the log came back behind a link of 2 Mbit/s, and was still joining after 90 s.

**Cause.** The leader sent all 4 MB in one message, gave that up after 10 s, and sent it again from its start.

**Fix.** [A deadline now limits the time without progress](../progress-deadlines.md). That covers snapshots and the log that a member is sent without a leader too.

**Test.** `RpcClientConnectionTest`, and the script.
