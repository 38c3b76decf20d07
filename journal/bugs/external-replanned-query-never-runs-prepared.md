# A prepared query of JSON Lines failed at every try

**Scripts.** `external-replanned-query-never-runs-prepared`

**Found by.** A model that tested external files.

**How it showed.** asyncpg got "cached statement plan is invalid" whenever the sample had missed a wider type.

**Cause.** Each description used the sample, and each run all lines.

**Fix.** Once a coordinator has read all lines of a file's version, it uses those types. The first try on each coordinator still fails, and drivers then prepare again.

**Test.** `FileNamesAndValuesTest.typesThatTookAllLinesToFindAreKnownToTheNextStatement`.
