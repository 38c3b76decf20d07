# A commit waited for a third copy that it did not need

**Found by.** `StaleLayoutSimulationTest`, seed 3, at 271710425: one step took over a minute.

**How it showed.** The step had two waits. Its INSERT took 26 s, and its query had waited 34 s when the limit came. We first suspected the new scheduler and the longer patience with paused workers. Neither had a part.

**Cause.** The INSERT's files had one holder at the commit, so `OutputCommitter` ordered two more copies of each. It waited for both, although one was enough, and the answer to one was 25 s late.

**Fix.** Once such a file is on two machines, its other copies get one more second and are then left to the repair. A change that stores the same rows anew still waits for all.

**Test.** `OutputCommitterTest.aThirdCopyThatStallsDoesNotHoldUpTheCommit`.

**Not changed.** The query's wait was for its Submit. `DelayedBeginInjector` holds half of them for 4 s, at followers too, and `RemoteCatalog` moves to the next member after 2 s.
Simulated followers do not name the leader, so the client goes round all five, and here it was held at the leader in each round. Other seeds can still pass the minute that way.
Going back to the last leader after each follower would shorten that, but would slow the search for a new leader when the old one is frozen. It was not tried.
