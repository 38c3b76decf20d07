# One job read two snapshots of an Iceberg table

**Scripts.** `external-iceberg-two-snapshots`

**Found by.** A tester of the clients and connectors.

**How it showed.** Beside a job that appended, `lake.n.t` and `read_iceberg('lake', 'n.t', exclude => 'note')` gave different counts in one query.

**Cause.** `ExternalTableResolver` kept opened tables by the text of the call, so each spelling asked the Iceberg catalog anew.

**Fix.** An attempt asks once for each table of a location (`PinnedTables`), and every call chooses its snapshot from that answer.
Two locations that share a catalog needed [a fix of their own](external-iceberg-two-locations.md).

**Test.** `IcebergReadTest.aTableThatIsNamedInTwoWaysIsReadAtOneSnapshot`, which appends before each answer of the catalog.

**Cost.** None.
