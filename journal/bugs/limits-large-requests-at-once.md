# Many large statements at the same moment killed a majority of the catalog

**Scripts.** `limits-large-requests-at-once`

**Found by.** [A review of the fixes to limits](limits-review.md).

**How it showed.** One user sent a COMMENT of 3.9 MB in each of 40 sessions. Two of three members of 400 MB ran out of heap.

**Cause.** [The limit on a request](limits-large-request-at-full-catalog.md) judged each one alone.

**Fix.** `LargeRequestGate` lets 6 MB of requests be under way, or one larger request and 2 MB. Each client of the catalog has one, so that requests wait
in the coordinator, which has charged them to their sessions. So has each member, against several coordinators. Requests of up to 32 KB never wait.

**Test.** The script, which stays in `scripts/bugs` because it needs real heaps, and `LargeRequestGateTest`.

**Cost.** Large commits and inventories take turns. One that waits for a minute ends as if the catalog had not answered.
