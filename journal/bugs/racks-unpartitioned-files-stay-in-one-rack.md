# Files without a declared place stayed in one rack

**Found by** a model that tested the operator's tools.

**How it showed.** What an unpartitioned table got while one of two racks was down kept all three copies in the other, with `min_copies` 3 and repair idle.

**Cause.** Only the placement knew of racks, and repair asked for three machines. So a file was in two racks only if it was on a whole copyset. That left out unpartitioned tables, the history,
the two copies of a second layout, and files whose only member in the other rack had refused them.

**Fix.** `RackSpread` states the rule, and `ReplicaGoal`, through which every file and its deletion vectors pass, adds a worker in a second rack to any keepers that are in one. It prefers a member of the file's copyset,
and then a holder, so that repair comes to rest. The survey examines all files again when a second rack comes up, since their holders need not have changed.

**Test.** `TwoRacksTest`

**Cost.** A file of the history that was in one rack gets a fourth copy. A second layout has a third where the first two members of a copyset share a rack.
