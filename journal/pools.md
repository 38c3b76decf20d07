# Pools, priorities and deadlines

**In short.** A worker divides its time in a tree of decaying service: pool, deadline, user, priority and size. Admission follows the same order. The figures are in [the entry on kept work](kept-work.md#measured).

## The problem
Users were equal, so a night could not be put before ad hoc queries, and one user's large jobs could take all of a coordinator's places.

## Choices
| Question | Choice | Instead of |
|---|---|---|
| Strict or weighted priorities? | A group that yields gets a sixteenth, and starts 50 ms behind | Strict order, under which a user who gives every job a deadline would stop the others |
| When might a job miss its deadline? | After a fifth of its allowed time, or in its last minute. A job that is allowed three times its time alone then has 2.4 times left. | Predicted running times, which are often wrong tenfold |
| Who enforces `max_jobs` among coordinators? | A read of the catalog deals the places to the oldest jobs, four times a second. Two jobs that start at one instant can exceed the limit. Coordinators ask each other which queries only wait for their clients, and [leave those out](bugs/copies-and-scheduling-review.md). | Begin, which would be exact. But a query counts as running while its cursor is open, so a session could wait for itself for ever. |

**What failed.** At first the last free place for long jobs went to any job that had none, as [before](task-scheduler.md). A pool of one user then fell short of its share in three of five simulated cases,
beside a pool of twelve users. That place is now not kept from a pool that has had less.

## Admission
A job's work is known only after planning, and a waiting job's plan would fill the heap. So a large job that finds three quarters of the places taken by large ones goes back into the queue, and is planned again later.
Each user may always run one, so a wrong estimate cannot put a user behind another's endless jobs. While most links are full, bytes make a job large too.
