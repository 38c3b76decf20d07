# Conditions below a view that hides rows

**Problem.** A reader's query for one day scanned 20,000,001 rows through such a view, where the owner's scanned 212,289. No condition could enter the view,
because [the reader could spell out hidden rows](bugs/access-view-rows.md) by an error, or by her job's figures.

**Invariant.** No answer, error or count that the reader gets depends on whether her condition holds for a hidden row. `HiddenRowsTest` checks it.

| Option | Rows scanned for one day | Why not |
|---|---|---|
| No condition enters | All | The problem |
| Every condition that cannot fail, as in PostgreSQL | The day's | Pages are skipped by their least and greatest values, so `scanned_rows` finds those by bisection. Below a join, `shuffled_bytes` confirms any guess. |
| Only conditions on the subpartitioning | The day's | It does not help a lookup by key, and still tells how many hidden rows each day has |
| **Plain comparisons, and the job's counts are withheld from its user** | The day's | Chosen |

- "Cannot fail" is not enough. A pattern's time can be made to depend on the value, so only a short list of functions passes.
- A comparison of a computed column would take the view's own expression below its joins, where it could overflow on a hidden row. Such columns take no condition.
- The binder lets conditions enter only for a caller that asks to be told of it. So a caller that forgets to withhold the figures gets the old plan, and no leak.
- Begin marks the job, so the mark holds while it runs, after a takeover and in the history. `/metrics` needs no login, and leaves those jobs out.
- The figures are NULL and not 0, which would be a wrong answer to a sum of costs.

**What is left.** The job's time, and the workers' load, still show whether much was skipped. A view whose own condition fails on a hidden row fails only if that row's page is read. PostgreSQL has both.
