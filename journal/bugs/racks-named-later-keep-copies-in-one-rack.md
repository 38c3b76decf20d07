# Racks that were named later were ignored

**Found by** a model that tested the operator's tools.

**How it showed.** Six workers were given racks by a rolling restart, after the first table. New tables then had all three copies of some files in one rack, and could not be read while it was stopped.

**Cause.** A worker that returned caused a new placement only if it shared a machine with a partner. A write did reach the other rack, but repair moved that copy to the file's copyset.

**Fix.** The catalog computes a placement whenever a worker joins, all placed workers name a rack, and a copyset lies in only one of several. It waits for the last name because the assigner takes the unnamed
workers for one more rack, and would give the first named worker a copy of every file. Repair no longer relies on the placement for this: see [the next entry](racks-unpartitioned-files-stay-in-one-rack.md).

**Test.** `TwoRacksTest`

**Cost.** Naming racks moves files, as it must. Logs up to cluster version 8 replay as before, and such a cluster gets its placement when its workers join after the upgrade.
