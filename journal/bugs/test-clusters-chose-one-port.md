# Two clusters with `--port 0` chose the same port

**Scripts.** None.

**Found by.** Not recorded.

**How it showed.** Once, at the start of nights that compared a build with 9615486.

**Cause.** 9615486 draws its ports at random, and a port looks free until its node has started. It knows nothing of the counter that c623d96c gave all later builds.

**Fix.** That counter; an older build cannot be changed. Clusters of different users have different counters, and can still meet if they start in the same moment. One then fails to start, and says why.

**Test.** `FreePortAllocatorTest`.
