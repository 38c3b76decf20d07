# One statement of many long scans ended every coordinator

**Found by.** A model that tested the limits of statements.

**How it showed.** A CREATE TABLE AS with 80 subqueries over long series filled the heap of its coordinator, and then of the one that took it over.

**Cause.** Each scan could be cut into 16,384 tasks, and nothing bounded their sum. The branches of a UNION ALL multiplied in the same way within one stage.

**Fix.** A job has 65,536 tasks for splitting. A stage may take a quarter of what is left, and at least 64, and its branches share that by their rows. Holding stages back would not have done, since a finished stage's tasks stay in the heap too.

**Test.** `TasksOfOneJobTest`. `scripts/bugs/job-many-large-stages-end-coordinators.py` stays, to show that so many tasks fit in a heap of 1 GB.

**Cost.** The later stages of a job with tens of thousands of tasks have longer splits, so a fault there repeats more. A job's first large stage is cut as before.
