# A benchmark could not log in to its new cluster in time

**Scripts.** None.

**Found by.** Not recorded.

**How it showed.** Once, among six benchmarks that were started together on six busy cores. Six more, started in the same way, all logged in.

**Cause.** Read from the code. The cluster refused nothing. The benchmark gives a login 10 s, and tries again if a job's login times out, but it had only one try
for its first. That is also the slowest, since the driver, the coordinator and the catalog all run it cold.

**Fix.** A first login that times out is tried again, up to six times. One that is refused still fails at once, and the 10 s of every other login are the same.

**Test.** `CoordinatorConnectionPoolTest`, which fails without the fix.
