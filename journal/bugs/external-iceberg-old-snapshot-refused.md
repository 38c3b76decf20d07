# An old Iceberg snapshot could not be read once a partition had the name that another column had then

**Scripts.** None; it was a lead of [a review](external-later-review.md).

**Found by.** [A review of the later fixes to external files](external-later-review.md) had it as a lead, and [a hunt](external-hunt.md) showed it.

**How it showed.** Time travel failed with 58030, "Cannot create identity partition sourced from different field", after a column was renamed or dropped and a partitioning column had taken its name.

**Cause.** Iceberg's library binds all of a table's specs to the snapshot's schema, by name.

**Fix.** Manifests are planned with `ManifestPlanningTable`, which has every column there ever was and names each after its id. That also replaces the check of names that
[pruning](external-iceberg-time-travel-pruning.md) needed, so renamed and dropped columns skip files again.

**Test.** `IcebergEvolutionTest`, seeds 37 and 43.
