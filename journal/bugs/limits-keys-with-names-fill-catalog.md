# Keys that keep names could fill the catalog's heap

**Scripts.** None. It was found by reading; it takes some hundred thousand jobs on a cluster, and was not tried there.

**Found by.** [A hunt in the catalog](catalog-hunt.md).

**How it showed.** In a test of the catalog, one user's keys took 160 MB, and none was refused.

**Cause.** Keys are limited by their number, since each had a fixed size of under 80 bytes. [Now a key keeps](outcome-key-ignores-resolved-names.md) up to 1,000 characters of names, and as many of types. One user's 500,000 keys
could then take over 500 MB of every member for a day, which no other limit counts.

**Fix.** The names and types of each user's keys are counted. All together get room equal to a quarter of the catalog's capacity, and a user may take as much as then remains free.
The first fix had one limit of 80 MB for everybody, whatever the heap. One user could fill that, and the night would then have been refused after its first 2,000 such keys.

**Test.** `JobKeyRoomTest`.

**Cost.** With members of 400 MB, one user's keys may keep 13 MB of names and types, which is 1,500 bytes for each of 9,000 jobs, or half of that if another user has taken all that he can. Plain keys are not affected.
Format: blocks of keys have a third tag of 4 bytes for each key, which the older release skips.
