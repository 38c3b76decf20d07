# A backfill into Iceberg is stale because of its own later dates

**Found by.** A model that tested the changes to how nights watch their inputs.

**How it showed.** Each date appends to one Iceberg table, and its total to another. When the backfill is repeated or continued, its first date is stale. No rows are wrong.

**Cause.** The fingerprint is that of the whole table, whoever has changed it. A job that also reads its own target used to go on, but only because [none of its inputs was watched](night-iceberg-source-unwatched-beside-target.md).

**Fix.** None; it is open, and no change was tried. To pass over the table once a later date has written it would also hide a correction, with the exit code 0. A safe fix has to show that each snapshot since the job is a later date's. Until then, `--ignore-changes` finishes the backfill.

**Test.** `scripts/bugs/night-iceberg-backfill-stale-by-its-own-later-dates.py`

**Cost.** None.
