# A condition saw rows that an equality delete had removed

**Scripts.** `iceberg-filter-sees-deleted-rows`

**Found by.** A model that tested external files.

**How it showed.** A valid query failed, and its error quoted the deleted value.

**Cause.** The predicates ran below the anti join.

**Fix.** Below it they only skip row groups. Rows are filtered above it.

**Cost.** The anti join sees the rows that the filter would have dropped.

**Test.** `IcebergEvolutionTest.aConditionSeesNoDeletedRow`.
