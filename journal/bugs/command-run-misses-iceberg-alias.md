# `run` does not order jobs that reach one Iceberg table through two locations

**Scripts.** `command-run-misses-iceberg-alias`.

**Later.** It has since been closed: see [publishing only goes forward](../publishing-goes-forward.md).

**Found by.** A review of [the fix that orders Iceberg tables in a night](command-run-reads-iceberg-too-early.md).

**How it showed.** With two locations on one catalog, a count of `alias.db.t` ran beside the earlier `INSERT INTO lake.db.t`, and missed its row.

**Cause.** `ScriptObjectUse` knows a table by its location and name. Which locations share a catalog follows only from their options, which hold credentials and are never shown to a client.

**Attempt.** With the location left out of the name, tables of one name in two catalogs become one, which breaks a more common night.
`CREATE TABLE prod.db.t AS SELECT * FROM stage.db.t` then no longer waited for the later file that creates `stage.db.t`, since it seemed to write that table itself. So the change was undone.

A fix needs the cluster to say which names are one table, and [options cannot tell even there](external-iceberg-two-locations.md), since one catalog has many spellings.
What is left to try is to keep the order given between such names, wherever no wait for a later file forbids it. That would still not wait for a later file that creates the table through the other location.
