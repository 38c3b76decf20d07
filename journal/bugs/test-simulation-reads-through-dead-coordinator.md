# The simulation's last query went to a coordinator that was still down

**Found by.** A full build.

**How it showed.** One run of `UniqueKeySimulationTest` ended with "the table cannot be read". So did 7 of 795 seeds; the six whose traces were read had all sent their last query to a coordinator that was down or starting.

**Cause.** A killed coordinator starts again some time later. The check that a cluster has healed waited for jobs, members and workers, but not for coordinators.

**Fix.** It waits for them too, and fails if one never comes back. The assertions after it are unchanged.

**Test.** All scenarios of the simulation.
