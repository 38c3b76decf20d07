# A query of the catalogs garbled arrays

**Scripts.** `sql-catalog-query-garbles-arrays`, `sql-json-build-object-refused-without-table`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `string_to_array` gave raw bytes, and an array became a string in JSON. `SELECT json_build_object('depot', 'HAM')` was refused.

**Cause.** The interpreter holds an array as its text, and kernels as bytes. `json_build_object` still had a stand-in from before it existed.

**Fix.** `KernelCall` casts in both directions. The stand-in is gone.

**Test.** `catalog-queries.sql` of `ScriptsAgreeWithPostgresTest`.
