# Writes were confirmed from a segment whose name was not synced

**Scripts.** `raft-new-segment-name-not-synced`

**Found by.** The review before the fixes began.

**How it showed.** The system calls of a member showed no sync of the log's folder after a new segment had been created.

**Cause.** Ratis syncs the file, and not its folder.

**Fix.** `RatisStateMachine.flush`, which Ratis waits for before it counts entries as synced, syncs the folder whenever its files have changed.

**Test.** The script stays, since only the system calls show this.

**Cost.** A listing of the folder for each sync of the log, and one more sync for each segment.
