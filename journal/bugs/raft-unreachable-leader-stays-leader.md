# A leader that nobody could call stayed leader

**Scripts.** `raft-unreachable-leader-stays-leader`, and the new `raft-leader-out-of-coordinators-reach`

**Found by.** The review before the fixes began.

**How it showed.** With calls to the leader's port dropped, no statement was answered until that member was killed.

**Cause.** The leader sends heartbeats on connections that it opens, so the followers stayed quiet, and they only ever named the leader to clients.

**Fix.** Members call each other every second for their clocks. A leader that no member has called for five seconds steps down and does not stand for
six, provided that the others are a majority without it. If any follower can still call it, that one passes on the requests of clients that cannot. A
client asks for that only when a member does not answer a trivial call either, so a slow request is not sent round. Followers also list the
coordinators for a starting worker.

**Test.** Both scripts stay, since they need cut links. `CatalogServerTest.aFollowerPassesOnTheCallOfAClientThatCannotReachTheLeader`.

**Cost.** A new field in `CatalogCall`, which older members skip. Backups are not passed on.
