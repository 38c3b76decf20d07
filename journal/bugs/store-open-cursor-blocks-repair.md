# An open cursor kept damaged copies from being replaced

**Scripts.** `store-open-cursor-blocks-repair`

**Found by.** A model that tested copies and repair.

**How it showed.** Two workers in turn could not find their files for a moment, beside an idle cursor. The table stayed at one copy, and was lost with the third disk, although both others were intact.

**Cause.** A revoked replica waited for every older reader of its table, and until it was deleted, its worker could not hold that file again.

**Fix.** The catalog *recalls* a revoked replica whenever it would add a machine to a file that lacks one. Its worker reads it. An intact one is reinstated by a new command, and a damaged one is deleted
at once. The worker sends both reports from the thread that acts on verdicts, so no order to delete can be on its way. This also covers `drain --undo` beside a cursor, and a surplus copy whose keeper has died since.
Simply not waiting for readers would have been less code. But it deletes an intact copy just when its file has too few, and may take the only one that a cursor knows.

**Test.** Three tests in `ReplicaTrackerTest`, from `noReaderKeepsADamagedReplicaFromBeingReplaced` on, and one in `WorkerMembershipStateMachineTest`. The script stays, because only it joins both halves.

**Cost.** The log has the new command `ReinstateReplicas`.
