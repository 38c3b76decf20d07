# A query of the catalogs showed instants in UTC

**Scripts.** None. `CatalogInterpreterFuzzTest` found it once the fuzzer generated TIMESTAMPTZ.

**Found by.** The fuzzer `CatalogInterpreterFuzzTest`.

**How it showed.** In Berlin, `SELECT TIMESTAMPTZ '2024-03-30 02:30' FROM pg_am` gave `2024-03-30 01:30:00+00`.

**Cause.** `PgCatalogQueries` encoded its rows in the default format.

**Fix.** It uses the session's zone.

**Test.** `CatalogInterpreterFuzzTest`. Both SQL fuzzers now run in Europe/Berlin and also generate TIMESTAMPTZ, intervals, REAL, UUID and plain NUMERIC,
so each seed has other queries than before. CHAR(n) is generated for jobs only, since a query of the catalogs does not pad it.
