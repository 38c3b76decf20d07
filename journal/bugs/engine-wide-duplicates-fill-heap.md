# Wide duplicates filled the heap

**Scripts.** `engine-wide-duplicates-fill-heap`

**Found by.** A model that tested the engine.

**How it showed.** `GROUP BY ... HAVING count(*) > 1` ran out of memory if the duplicates were much wider than the other rows.

**Cause.** `RepeatedKeysReadOperator` took the wanted rows to be of average size, and so asked for all at once.

**Fix.** A request counts with the size of all the blocks that it selects from. That alone did not help, because spilled blocks are compressed. So an answer also stays encoded until it is read.

**Cost.** Fewer such requests are under way at once, and their rows are decoded twice.

**Test.** The script stays in `scripts/bugs`, because only a small heap shows memory that nothing has reserved.
