# A simulation's test could hang for good after another in the same JVM

**Scripts.** None; [a review](access-last-review.md) met it.

**Found by.** [A review of the last fixes about rights](access-last-review.md).

**How it showed.** After `SimulationTest`, `StaleLayoutSimulationTest` waited to enter `SimulationRunner`, whose monitor no thread held.

**Cause.** The runner's methods were `synchronized`, and the thread that calls them also carries the simulated virtual threads. The JVM takes a carrier's monitors for those of the virtual thread that parks on it.
In a small program, `Thread.holdsLock` was false after the first such step.

**Fix.** The runner uses a `ReentrantLock`. No seed, workload or check has changed.

**Test.** The simulation's tests, in one JVM. The hang was seen once, and no test provokes it.
