# An unchanged night is stale beside many exports, or a compressed one

**Found by.** A model that tested the changes to how nights watch their inputs.

**How it showed.** A night that nobody has touched is stale if it exports over 200 files into its input, or `a.csv.gz` beside `a.csv`, or fails before it has replaced over 30. No rows are wrong.

**Cause.** The marks of exports travel in a setting of 4,096 characters, and their fingerprints in the receipt's label. What does not fit counts as changed. The exports of a backfill's later dates count towards the same 200. The listing refuses a file beside its compressed copy, also if the night has written that.

**Fix.** [The night's record](../night-mending.md) has all exports, and the listing leaves them out before it judges the folder.

**Test.** `scripts/bugs/night-unchanged-but-stale-beside-its-exports.py`

**Cost.** None.
