# Some valid statements were planned for minutes, and ignored their timeout

**Scripts.** `limits-planning-has-no-bound`

**Found by.** The review before the fixes began.

**How it showed.** A join of 25 tables on 150 columns took 8 s, one on 1,500 outlasted its statement_timeout, and views that double 26 deep took 17 s
to be refused.

**Cause.** Planning counted steps whose cost grows with the columns, keys and views. Several loops were quadratic in the columns, or never looked for
a cancellation. EXPLAIN followed every path through a chain of shared subplans.

**Fix.** `PlanningClock` stands behind the counts, from binding to the checked plan. After 1.5 s the optimizer takes the first plan that it finds, and
after 3 s the statement fails with 54001. It reads the thread's processor time, so a busy machine refuses nothing, and it stands still while files are
listed or system tables are read. Each use of a view counts towards a limit. The loops that showed in profiles of 23 hostile shapes are now linear,
and the common constructors look for a cancellation.

**Test.** `HostileClientTest.planningHurriesAfterHalfItsTimeAndIsRefusedAtTheEnd`, `theViewsOfAStatementAreLimitedAndCharged` and
`sharedSubplansAreExplainedOnceEach`.  The first uses a clock of its own, so that it holds on any machine.

**Cost.** A plan that takes more than 1.5 s depends on the machine's speed, and may be worse than before. One that took more than 3 s is refused. The
system's own jobs, jobs that are taken over, and planning again during a job have only the counts.
