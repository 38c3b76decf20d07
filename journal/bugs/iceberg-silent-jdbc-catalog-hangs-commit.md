# A silent JDBC catalog held a commit for ever

**Scripts.** `iceberg-silent-jdbc-catalog-hangs-commit`

**Found by.** A model that tested external files.

**How it showed.** The INSERT got no answer, although new connections worked.

**Cause.** PostgreSQL's driver has no timeout by default.

**Fix.** It gets one of 60 seconds.

**Test.** `CatalogConnectionTest` checks that the driver is told so. The script stays in `scripts/bugs`, because only it shows that the commit is then answered.
