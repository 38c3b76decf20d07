# One user's endless jobs still starved the others once a coordinator's capacity had shrunk

**Scripts.** None. It is a case of [`job-long-tasks-starve-other-users`](job-long-tasks-starve-other-users.md), which [a review](storage-last-review.md) found.

**Found by.** [A second review of the last fixes to storage](storage-last-review.md).

**How it showed.** One user held all eight places, and the capacity fell to four, as it does when a worker of two cores is lost. No other user got a place, however long he waited.

**Cause.** Every job beyond the capacity counted as being in a spare place, also one that had started before the capacity shrank, or that was taken over.

**Fix.** `AdmissionQueue` remembers which jobs were given spare places, and counts only those.

**Test.** `AdmissionQueueTest.jobsThatStartedBeforeTheCapacityShrankTakeNoSparePlaces`, which fails without the fix.

**Cost.** A coordinator that is beyond its capacity may start four jobs more.
