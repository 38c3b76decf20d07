# `SlowNetworkTest` twice came near its limit

**Scripts.** None.

**Found by.** Not recorded.

**How it showed.** The links may carry 1.3 times the useful bytes. Two runs carried 1.20 and 1.24 with no task restarted. Their records were not kept.
Later two failed on the shared link, at 1.34 and 1.36 times, with no task restarted and no worker lost.

**Attempt.** The test's two nights were run eight times each at be4e31f9, at loads of 50 to 80 on 32 cores, with a log of every chunk of a replica that was sent, failed or given up.
The shared link carried 1.11 to 1.12 times the useful bytes, and the separate links 1.09 to 1.10.

**First guess.** Not confirmed, since nothing came near the limit. It is unlikely to be third copies that were given up half way, as we had guessed: at this scale none was.
The only bytes of replicas that the report missed were repair's. When a second copy is late, the writer also sends it to spare workers, and repair may then copy the file once more,
which is charged to no job. That was 1% of the useful bytes in one run.

**One cause.** In both failures the last third copy came over 3 s after the jobs. Where it came after 0.2 s, the link carried 1.21 times, at d6fb2cd8 too. While the benchmark waited for that copy, it sent two queries every 50 ms,
and the measured link carried those: a failed run had about 3,500 more packets.

**Fix.** `ThirdCopyWaiter` pauses for a third of the time that it has waited, and not for a hundredth. That is 14 polls in such a wait, and not 60. The test's limit, workload and links are the same.

**The other causes.** The test failed again. A log of every chunk then showed, in a run at 1.275, that 13 of 57 files were sent more often than needed. Repair sent files that had already arrived whole:

- A writer gave up a third copy in the middle of a transfer when its link became saturated. The transfer carried several tasks' files, and all of them counted as not sent.
  Fixing only that left runs at 1.266.
- A late second copy goes to a spare worker too, which soon discards it as surplus. The catalog then ignores every report about that worker from an attempt that began
  earlier, such as that of a third copy. (That is read from the code. The log showed that the writers had reported these copies.)

**Their fix.** A writer finishes a file that it has begun, and reports each file that has arrived, also if the transfer then breaks off. Before a copy that is not urgent, repair's source asks the target which
files it lacks. Sixteen runs, two at a time on a busy machine, then carried 1.18 to 1.24 times, and the highest of them sent no file twice. The test's limit is enforced again.

**Test.** `StreamedCopiesTest`, and `SlowLinkTest.repairSendsNoFileThatHasArrivedAlready`.

**What is left.** A second copy of which no chunk is accepted for 1.5 s is still sent to a spare too, and TCP pauses that long on this link. A file that is stopped so that its holder computes it is sent
from its start if that holder declines. Urgent repairs do not ask first.

**Cost.** A benchmark can overstate its wait for third copies by a third, up to a second. A repair that is not urgent takes one more round trip, and may wait for the target's scrubbing.
