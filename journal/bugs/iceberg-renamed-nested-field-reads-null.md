# A renamed field of a struct was NULL

**Scripts.** `iceberg-renamed-nested-field-reads-null`

**Found by.** A model that tested external files.

**How it showed.** It was so in all files without field ids.

**Cause.** Only the top level of the name mapping was used.

**Fix.** Every level is, with the same rule for names that the mapping lacks.

**Test.** `IcebergEvolutionTest.aRenamedFieldOfAStructIsFoundInFilesWithoutIds`.
