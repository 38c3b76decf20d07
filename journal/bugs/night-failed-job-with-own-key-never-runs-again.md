# A failed job with its own key got its old error for ever

**Found by.** A model that tested nights.

**How it showed.** Its source had been corrected, but the command reported the first failure again.

**Cause.** It was sent under the file's key until it was done, and a key has one outcome.

**Fix.** `NightMember.ownKey` gives the file's key only until the night has had a job under it that is not in doubt.

**Test.** `NightIdentityTest.aJobWithAKeyRunsAgainAfterItHasFailed`
