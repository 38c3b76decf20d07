# An Iceberg source was not watched beside its namesake

**Found by.** A model that tested nights.

**How it showed.** A night that read `raw.orders` and later wrote `clean.orders` never noticed a change of the first.

**Cause.** The record's Iceberg tables were told apart by their last names alone.

**Fix.** `IcebergNamesakes` compares the UUIDs of tables with one last name.

**Test.** `NightEvidenceTest.anIcebergSourceIsWatchedBesideItsNamesake`
