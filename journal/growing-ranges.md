# Range tables that grow

**Problem.** Every new day of a range table went into its last partition, which lives on one copyset. SPLIT PARTITION did not help, since it keeps the slices.
The options were reasoned, and none was measured.

**How to cut.** Closing the last partition at its largest key would rewrite nothing. But one large INSERT would stay one large partition, and a single row dated 9999 would
end the growth. We rewrite the oversized slice at quantiles of its keys. In steady growth a row is rewritten about once or twice.

**Where the new slices go.** A range slice's workers followed from the number of slices and the middle bound, so one more slice would have moved the whole table. We had
expected to need only a new statement, and found this on reading the placement. Placing every slice by a hash of its bound would have moved all existing tables once, and
spread them less evenly. A scheme now remembers which bounds were added. The original slices keep their places, and an added one is placed by the hash of its bound.

**Tables that join in place.** Two tables with equal bounds would each choose their own quantiles, and would then need an exchange. So a table first adopts the bounds of the
finest table that started with the same slices. A bound is a value from a row, so it passes only between tables of one owner.

**Races.** The split commits like SPLIT PARTITION: it loses to an INSERT once, and later writers then wait for it. Letting it always give way would starve it on the very tables that
need it.

**What is left.** One task sorts the keys of an oversized slice, where a sample would do. The added slices are spread at random, and not evenly. A split of files of which a
second layout covers only some empties that layout. The simulation and `bench faults` do not provoke the background split; the layout fuzzer runs its statement.
