# One user's long tasks kept every other user's jobs from running

**Scripts.** `job-long-tasks-starve-other-users`, and `job-one-user-starves-others` for the part that is fixed

**Found by.** An audit of the weaker promises. A review of the fix added the case of memory.

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried an open problem: a job had once occupied every core for 30 s. Beside a query with an endless task on each core, another user's count of 6,000 rows got no core until its timeout.

**Cause.** Shares are kept by admission, and by the order in which tasks start. A running task keeps its core until it ends.

**Fix.** In part. An attempt whose tasks have waited on a worker for five to ten seconds, while none of them ran, gets an extra thread there (`TaskSlotPool.relieveStarvedAttempts`). A worker has as many of those as cores.
The script, which had one endless job, then held.
One user with many endless jobs could still take every place and every extra thread. So a user who has no running job, and has waited for 15 s, gets one of four spare places (`AdmissionQueue.relieveStarvedUsers`).
A worker likewise has four spare threads for users who have none, and gives them out at its next look, within five seconds.
For memory, a user who has a heavy job running lets those go first who have none. That user's next job had kept them from memory that was free.

**Attempt.** What is left are five or more users with endless jobs, who take the spares too, and one endless job that claims all memory, behind which other large jobs wait. A thread for every waiting attempt was rejected: a coordinator admits
up to 128, and each task takes memory that is not charged, so the hang would become a crash. A task that is merely suspended keeps that memory too. So a full fix must stop jobs or tasks that run, and start them again later. That was not built.
A superuser can cancel them, since system tables and CANCEL JOB do not wait.

**Closed** by [the task scheduler](../task-scheduler.md), which replaces the extra threads and the spare places. The rest of this entry describes those, as of cbe1aa43. The script is unchanged but for its first line, and holds.

**Test.** `TaskSlotPoolTest.anAttemptThatHasWaitedLongRunsBesideOneThatHoldsEverySlot`. `TaskSlotPoolTest.aUserWhoHasNoThreadRunsBesideOneWhoHoldsEverySlotAndExtraThread`, and `AdmissionQueueTest.aFewUsersWhoHaveWaitedLongRunOneJobEachBesideOneWhoHoldsEveryPlace`.
`MemoryAdmissionControllerTest.oneUsersWaitingJobDoesNotKeepAnotherUserFromFreeMemory` and `aUserIsOvertakenOnlyWhileRunningAHeavyJob`.
The script's twelve endless jobs now belong to twelve users, and it is expected to fail. It also shows the case of memory.

**A second reader's check of the scripts.** `job-one-user-starves-others` is the script as it stood with one user's twelve jobs, but it had been given 300 s where that had 40 s. That was an easing, and the 40 s are back.
The first script also made sure that the endless job was still running at the end. That had been lost, and is back too. The open script keeps its 40 s and its twelve jobs, and twelve users ask more than one does.
Its case of memory only adds a check, which does not hide the other.

**Cost.** A worker with long queues runs up to twice as many tasks as it has cores, and four more. A coordinator may run four jobs more than its share. Every stage now names its user, in the field that older builds know for quotas. Each stage of a job that is held up in this way still waits for up to five seconds, or ten if its user has other work running there. A heavy job may wait longer while its user has another one running.
