# A jsonb that was extracted from a TEXT was not normalized

**Scripts.** `sql-jsonb-extracted-from-text-not-normalized`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** It kept repeated keys, and did not contain a value that it equals.

**Cause.** Only a literal was normalized.

**Fix.** Every argument that is not a jsonb is.

**Test.** `SessionStatementsTest.aTextIsNormalizedWhereItStandsForJsonb`.
