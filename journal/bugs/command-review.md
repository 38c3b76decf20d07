# What an independent review of these fixes tried and found

**Attacked.** Nights were run again under their names: after reformatting, with queries, EXPLAIN and CREATE INDEX inside and outside transactions, and after the command had been killed during a query.
Others had read-only settings and RESET ALL. `stowage sql` was given a transaction without an end. The ordering was tried with further cases of `JobDependencyGraphTest`.

**Only read.** The locale, the time zone, errors of output, hidden views and external files.

**Found and fixed.** [A reader behind a table that is made from its own rows](command-run-reads-after-rebuild.md), [nights that could not be resumed](command-run-cannot-resume.md),
[rows added behind an unknown reader](command-run-overtakes-unknown.md), and [success without a COMMIT](command-sql-leaves-transaction-open.md).

**Tests.** The cases of `JobDependencyGraphTest` that moved a statement within one file asserted the bug. Spread over several files, they check the same orders, so they are as strict.
The one that now expects a refusal is right, since either order may lose rows. Three cases failed, one of them for a real change of order. The tutorial's night needs its two files for the same reason, and shows the same.
The documents no longer say that a job waits for a later statement of its own file. That was the bug, and the promise of the order given is stronger for it.

**Found, and fixed later.** A corrected reader [saw rows that were added after it](command-run-resumed-reader-sees-later-rows.md), [a reformatted transaction got 22023](command-run-reformatted-transaction.md),
and [a job that was corrected by an earlier SET failed again](command-run-keeps-corrected-failure.md). Another review broke [the fix for respelled jobs](command-run-skips-respelled-job.md), which was then replaced.
