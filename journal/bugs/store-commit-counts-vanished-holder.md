# A commit counted a holder that had vanished

**Found by** a model that tested stored data.

**How it showed.** A COMMIT succeeded although one of the two machines with its rows had vanished, with its disk, a fifth of a second before it was sent.

**Cause.** For speed, `HolderCheck` took a heartbeat of the last 1.25 s for a holder's answer, once that was 25 ms late.

**Fix.** Only an answer counts, as at 04b6a0b5. A job copies the files of a holder that keeps it waiting to another. A transaction turns to the holders that its files have gained meanwhile.

**Test.** The script of this name, and the first three tests of `OutputCommitterTest`. `OutputCommitterTest.aCommitSucceedsIfAllWorkersAnswerLate` has holders that are only slow.

**Cost.** A commit waits for the second-quickest holder of each file again. [On 200 machines](../publish.md#the-call-to-the-holders) the whole commit with that wait was at most 13% of a small or medium job.
It was not measured again at that size. [Twelve workers on one busy machine](../slow-disks.md#measured) showed no difference.
