# TRUNCATE of the audit gave up files of an unfinished drain

**Found by.** A model that tested the fixes to backups, before any release had them.

**How it showed.** It removed 1,025 sound records whose holders had gone down in the middle of their drain.

**Cause.** Any holder that was down and leaving counted as gone.

**Fix.** It counts only once it is recorded as emptied, as for an erasure.

**Test.** The script of this name.
