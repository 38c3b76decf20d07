# Eight long queries of one user stopped everybody's reads of system tables

**Scripts.** `limits-lookup-slots`

**Found by.** The review before the fixes began.

**How it showed.** Every query of system.jobs or pg_catalog waited for ever, also the one with which a superuser would have ended them.

**Cause.** Such queries have eight places on a coordinator, and one user could hold them all. Behind that was a second cause: a worker ran all their
tasks on one thread.

**Fix.** One user may hold four of twelve places, and `admin` has places of its own. A worker runs up to twelve such queries at once, each on one
thread. Jobs of the HTTP API are now in `pg_stat_activity`, so `pg_cancel_backend` reaches whatever is not in `system.jobs`.

Three users together could still take all twelve, on the coordinator and on the worker, where even `admin` then waited. So there are twenty more places, only for users
who have none, and a worker runs up to 96 such queries.

**Test.** `HostileClientTest.aFewUsersCannotTakeAllPlacesForLookups` and `TaskSlotPoolTest.aSideQueryRunsWhileOthersHaveTasksThatDoNotEnd`.
Both were made stricter for the second fix: the first also runs with five users, and the second with 44 long queries in place of 8.

**Cost.** One user's fifth query of system tables waits for one of the first four. Several long ones take processor time from a worker's jobs.
