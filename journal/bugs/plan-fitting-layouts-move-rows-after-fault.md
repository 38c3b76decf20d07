# Joins over fitting layouts move rows around a fault (K49, open)

**Scripts.** `plan-fitting-layouts-move-rows-after-fault`

**Found by.** [The promise check](../promise-check.md#the-exchanges-in-seed-928).

**How it showed.** Up to 41 s after a fault. Since then, pings end a suspicion early. One run of `--seed 1013 --seconds 100 --only reuse --faults 'garbled blocks' --tls` still **broke P30**:
10 of 115 such jobs had an exchange, of at most 126 KB where the naive plan moves 2.5 MB. All were in one round of faults, and the last was sent 0.2 s after that had healed.
The run lacked the earlier one's 45 s of calm, so the two do not compare exactly.

**Cause.** A write during a fault puts its copies on the workers that answer. Until repair has caught up, a partition's two inputs may have no common holder that answers.

**Fix.** None is possible while that lasts. Rows on different workers cannot be joined without moving, so the job would have to wait for repair, which moves the same rows, or fail. P50 forbids both.

**Test.** The script, as an expected failure.
