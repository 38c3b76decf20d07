# A stolen task of a shared subplan made its readers move rows (K50)

**Found by.** A model that reviewed scheduling.

**How it showed.** One job's `shuffled_bytes` rose from 540 bytes to 16 MB.

**Cause.** The task's output lay on the thief, and no longer beside the output that it was to join.

**Fix.** No task is stolen from a stage whose output meets another table or output without an exchange. A second copy of a straggler, or a repeat after a fault, can still move it.

**Test.** `KeptWorkTest.noTaskIsTakenAwayFromTheRowsThatItsOutputJoins`.

**Cost.** Such a stage waits for its slowest worker, until that counts as a straggler.
