# The reader of a view could spell out the rows that it leaves out

**Scripts.** `access-view-rows`

**Found by.** The review before the fixes began.

**How it showed.** A condition that overflows only if a guess about a hidden row is right, or the scan's row count in EXPLAIN ANALYZE, answered any question about that row. The figures of the reader's own job in `system.jobs` did so too.

**Cause.** A view left no trace in the plan, so the reader's conditions moved below the view's own, and its plan was shown to whoever could run it.

**Fix.** The catalog says which inputs of a statement's views the user may not read. A view over such an input becomes a *sealed* shared subplan, which is never inlined
and takes no condition from its readers; a view that only picks columns needs none. Shared subplans keep their layout, so joins and groupings above them still move nothing.
EXPLAIN is refused with 42501, and `system.plans` shows such a plan only to those who may read all tables.

PostgreSQL lets conditions that cannot fail into such a view. Here they would change `scanned_rows` and `shuffled_bytes`, which every user sees of her own jobs, so none entered at first. [Now they do, and those figures are withheld](../conditions-below-views.md).

**Test.** `HiddenRowsTest`.

**Cost.** For a reader without SELECT on the inputs, the whole view is computed and materialized on the workers, however few rows she wants, and joins are not reordered across it. Others' plans are unchanged. `ReadTablesReply.closed` and `PlanRequest.reads_all` are new fields, which older nodes skip.
