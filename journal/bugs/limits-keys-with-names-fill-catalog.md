# Keys that keep names could fill the catalog's heap

**Scripts.** None. It was found by reading; it takes some hundred thousand jobs on a cluster, and was not tried there.

**How it showed.** In a test of the catalog, one user's keys took 160 MB, and none was refused.

**Cause.** Keys are limited by their number, since each had a fixed size of under 80 bytes. [Now a key keeps](outcome-key-ignores-resolved-names.md) up to 1,000 characters of names, and as many of types. One user's 500,000 keys
could then take over 500 MB of every member for a day, which no other limit counts.

**Fix.** A key that keeps names or types is refused once all keys take as much as the most plain ones would: 80 MB for a user with over 2,000 keys, and 120 MB for any.

**Test.** `JobKeyRoomTest`.

**Cost.** One user can fill that room, after which others get only 2,000 such keys each until the day has passed. Plain keys are not affected. The room does not shrink with a member's heap.
