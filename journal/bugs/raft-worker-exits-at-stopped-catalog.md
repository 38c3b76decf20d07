# A worker that started while the catalog had stopped itself exited

**Scripts.** `raft-worker-exits-at-stopped-catalog`

**Found by.** [The promise check](../promise-check.md), with seed 360.

**How it showed.** In the promise check's seed 360, a worker restarted while the catalog waited for its right disks. It ended with status 1, and so never joined again.

**Cause.** A member that has stopped answers the search for coordinators with 57P03, and `CoordinatorDiscovery` passed over failed connections only.

**Fix.** It passes over that answer too, and asks the next member. Errors that waiting cannot mend still end the worker. A coordinator had no such bug.

**Test.** The script. Its check is unchanged, and it has two more: a coordinator that restarts waits too, and both join once the right disk is back.
