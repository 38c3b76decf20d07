# The earlier users of an upgraded cluster can still take each other's names (open)

**Found by.** A model that tested rights. It is what [closing upgraded clusters](access-upgraded-cluster-stays-open.md) has left.

**How it showed.** She creates `shared` and grants it to everybody. A colleague's CREATE TABLE IF NOT EXISTS and INSERT then fill her table.

**Cause.** Users from before the upgrade keep CREATE on `public` and on the database.

**Why no fix is possible.** The script's four statements are those of two colleagues who share a table, which the manual of version 6 allows in such a cluster. Only her intent differs. One of the four would have to fail:

| Statement | What refusing it does |
|---|---|
| Her CREATE | Stops every job of an earlier user that creates a table, from the first night after the upgrade. A schema of her own does not help, since her colleagues' jobs look in `public`. |
| Her GRANT | Stops all sharing by ordinary users, if it includes a GRANT to him by name, which serves her as well. |
| His CREATE TABLE IF NOT EXISTS | Was built, [stopped honest users](access-teamwork-refused.md), and was undone. Refusing it only for tables from after the upgrade stops those that a night makes anew. It also leaves her [the ways through a schema](access-shared-name-taken-first.md). |
| His INSERT | Takes away what GRANT INSERT is for. |

Only the third was run. PostgreSQL 15 likewise closes only new databases, and leaves an upgraded one's `public` open. An administrator who knows that no job needs it closes the cluster with two REVOKEs.

**Test.** The script of this name, which is expected to fail.
