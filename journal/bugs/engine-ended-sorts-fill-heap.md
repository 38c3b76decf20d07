# Sorts that had ended filled the heap

**Scripts.** `engine-ended-sorts-fill-heap`

**Found by.** The first run of `bench hostile` that had constraints.

**How it showed.** An INSERT of 15 rows of a megabyte, with ON CONFLICT DO NOTHING and five keys, ran three workers of 300 MB out of memory until it timed out.

**Cause.** Ten windows ran in one task. A sort gives its reservation back at its end, but the operators above it still referred to their last batch, and through that to all its rows.

**Fix.** Every operator of a task is closed and forgotten as soon as it has ended (`ReleasedAtEndOperator`).

**Test.** The script, which stays because it needs a real heap.
