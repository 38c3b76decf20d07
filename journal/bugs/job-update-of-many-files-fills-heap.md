# An UPDATE of a table with thousands of small files fills the heaps of the workers

**Scripts.** `job-update-of-many-files-fills-heap`

**Found by.** [The promise check](../promise-check.md), with seed 401.

**How it showed.** The promise check's seed 401, after [a table's partitions had multiplied](job-partitions-multiply.md). One worker logged that it was out of memory, and four more spent two minutes collecting garbage
with full heaps. They neither ended nor reported themselves healthy. No answer was wrong. In the script one UPDATE of 16,000 rows in 8,000 files has all six workers declared dead, with no fault.

**Cause.** `DeletionTaskPlanner.groups` starts a task wherever two neighbouring files have different holders, and the scan has a task for nearly each file too. Each task of the one stage asks each of the other,
and `StageShuffleInputs` makes all these requests at once, without charging them. The stacks of the full workers were in `ShuffleDownloader.start`; the rest was read from the code.

**Fix.** An exchange goes through [relays](../relays.md) also when its workers would each make over 131,072 requests. Every task then asks a few relays, so the requests grow with the sum of the tasks and not with their product.

**Test.** The script, and `ExchangeRelayPlanTest`.

**Cost.** The rows of such an exchange cross the network twice, and on a few workers they may all pass through one.
