# A backfill into Iceberg is stale because of its own later dates

**Found by.** A model that tested the changes to how nights watch their inputs.

**How it showed.** Each date appends to one Iceberg table, and its total to another. When the backfill is repeated or continued, its first date is stale. No rows are wrong.

**Cause.** The fingerprint is that of the whole table, whoever has changed it. A job that also reads its own target used to go on, but only because [none of its inputs was watched](night-iceberg-source-unwatched-beside-target.md).

**Fix.** [The night's record](../night-mending.md) has the states before and after each date's write, so a chain of later dates' appends is told from a correction.

**Test.** `scripts/bugs/night-iceberg-backfill-stale-by-its-own-later-dates.py`

**Cost.** None.
