# `run` did not wait for a later file that creates an Iceberg table

**Scripts.** None.

**Found by.** A tester of the clients and connectors.

**How it showed.** A job that read `lake.db.t` ran before the later file with `CREATE TABLE lake.db.t AS`, although files may come in any order.

**Cause.** Iceberg tables were ordered as external files are, which keep the order given.

**Fix.** `ScriptObjectUse` counts them among the tables that a job reads and changes, so all rules for tables apply to them. A table is known by its location and name, which leaves [an open bug](command-run-misses-iceberg-alias.md).

**Test.** `JobDependencyGraphTest.aReaderWaitsForALaterFileThatCreatesAndFillsAnIcebergTable`. `aReaderOfAnIcebergTableWaitsNeitherForALaterAppendNorForItsOwnOutput` guards the cases that keep their order.

**Cost.** None.
