# Choosing second layouts

## The problem
Over half of the freight night's exchange bytes were the same base tables, moved on the same keys in every round. Thirteen second layouts,
chosen by hand, removed most of that, but building them cost more than two whole rounds. So the system must find such layouts without
hints, and must not build any for jobs that do not come back. [docs/layouts.md](../docs/layouts.md) has the rules that resulted.

## Where the evidence is kept
| Option | Why not, or why |
|---|---|
| In each coordinator's memory | The one that decides would see only its own jobs, and a restart would forget them. |
| Sums in the catalog's state | They would need a snapshot format, an eviction rule inside the state machine, and a cluster version for every change to that rule. |
| Planning the recorded texts again | It gives estimates and not measurements, costs a search for each job, and fails once a job's inputs are dropped. |
| **In each job's metrics** | It travels in the log entry that ends the job, so there is no new command. The job history already bounds and compresses it. |

A job records at most 16 exchanges and 16 reads. Every coordinator follows the history, with at most two reads every two seconds, and sums
it up in memory. The sums can be changed in any release, because they are not stored.

## When to build
| Option | Why not, or why |
|---|---|
| At the first exchange | A night of one-off jobs would pay for a build and a replica each time. |
| After a fixed number of runs | Most freight jobs read about a quarter of a table and one reads all of it, so their layouts pay after 4 to 15 rounds. No one number fits. |
| **When the exchanges add up to the build's cost** | This is the usual answer to "rent or buy". It needs no forecast, and costs at most about twice as much as foresight. |

That rule alone does not keep a night without repeats within 5%: three different jobs on one key can buy a layout just before the night
ends. So evidence from exchanges that have each come fewer than three times may only spend 4% of all shuffled bytes, plus what
layouts have saved.

Time is counted in jobs and not in seconds. A clock would expire everything between two nights, or nothing in a test that takes a minute.

## Wrong guesses
- **Only hash exchanges matter.** The first test built nothing, because the optimizer gathers an input of a few megabytes on one worker.
  A gather below a keyed operator now counts as an exchange on that operator's keys.
- **One job cannot move more than its table.** An exchange above grouping sets does. In 22 rounds, five nightly outputs got a layout
  after their only reader had finished, which wasted 57 MB, or 6% of the night's exchanges. A layout now needs three runs in any case.
- **Every job makes an unread layout older.** The benchmark reads and then drops each output when the night is over, as a real pipeline
  would. Those thousands of jobs would have made every layout look abandoned. Only jobs that derive a table, exchange a scan or read
  a layout count now.

## What is left
- Layouts of a stored join are not built. By hand they saved another 14 points of the night, and the target of 17% needs them.
- Range layouts are not proposed, so an ORDER BY over a base table still moves its rows.
- The chooser does not ask the optimizer whether it would read a layout before building it. One that is never read is dropped, and each
  later try needs four times the evidence.
- Savings are counted in bytes alone. A layout that would only spare a sort is not built.
