# A member could restart only once a minute beside a silent one

**Scripts.** `raft-second-restart-waits-for-silent-member`

**Found by.** A model that tested the exclusion of members.

**How it showed.** After its second restart the cluster answered nobody.

**Cause.** The new process had not yet heard a minute of silence, and so ended the exclusion that it had inherited.

**Fix.** An exclusion lasts until its member answers.

**Test.** The script, since it takes a silent process.
