# One wrong clock could make a later restore look like a rollback

**Scripts.** None. It was read from the code of [the fix for rollbacks](raft-rollback-deletes-confirmed-files.md), and shown by the test.

**Found by.** [A review of the fixes to the catalog's log](raft-review.md).

**How it showed.** With the leader's clock a day ahead or behind when another member restarted, the sequence passed the number from which an earlier backup
would be restored. The restored catalog would stop as "gone back in time" at the first coordinator's request.

**Cause.** The skip used the leader's best guess of the time, which is its own clock while only one other member has answered.

**Fix.** It uses the earliest time that a majority vouches for, or the latest if the sequence has passed that one. Where no clock is right, a second
restore is still needed, as docs/catalog.md now says. Accepting such a number instead would hide a real rollback.

**Test.** `CatalogSequenceTest`.
