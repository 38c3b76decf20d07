# Open transactions that had dropped tables filled the catalog's heap

**Scripts.** `history-open-drops-fill-catalog`

**Found by.** A model that tested the fixes of history. Those had caused it, and d6fb2cd8 does not show it.

**How it showed.** Twelve transactions each changed the retention of ten tables with 600 KB of comments, and dropped them. A member of 200 MB ran out of memory.

**Cause.** A transaction keeps such a table's last attributes until its COMMIT, with the whole definition. No limit counted those records.

**Fix.** Records of over 4 KB share 4 MB. One that does not fit is not stored, and its transaction fails at COMMIT with 53400. The DROP itself cannot fail there, since its command has begun to change the state.
Charging the records to their user's share of the catalog would be fairer: now one user can keep another's transaction of this kind from committing, until it is sent as two.

**Test.** The script stays in `scripts/bugs`, because only a small heap shows it.
