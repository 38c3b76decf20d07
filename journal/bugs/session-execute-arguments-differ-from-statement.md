# EXECUTE gave a NUMERIC other digits than INSERT

**Scripts.** `session-execute-arguments-differ-from-statement`

**Found by.** A model that tested clients.

**How it showed.** `0.1::float8 + 0.2` was stored as 0.30000000000000004.

**Cause.** An argument for a NUMERIC was passed as its text.

**Fix.** A floating-point one is cast.

**Test.** `ParameterTypesTest.anExecuteStoresWhatItsInsertWould`
