# An open cursor failed after its workers had been replaced

**Scripts.** `job-cursor-fails-after-workers-are-replaced`

**Found by.** A model that tested running jobs under faults.

**How it showed.** Three workers were drained in turn. FETCH then failed, although the table had three copies throughout.

**Cause.** An attempt knew only the holders that its files had at Begin.

**Fix.** If no known holder can compute a lost part again, the attempt asks the catalog where its pinned files are now (`LaterHolders`). Two siblings had the same cause, which is that a result that is being read gets no new attempt:
a replica that was once damaged stayed so after repair had replaced it, and all faults of a cursor's life shared the eight launches of a task. Both now start afresh.

**Test.** `LostResultTest.theRestIsComputedWhereRepairHasTakenTheFiles`
