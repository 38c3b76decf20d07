# A catalog restore garbled a secrets file that had no last line end

**Scripts.** `operator-catalog-restore-garbles-secrets`

**Found by.** A model that tested the operator's tools.

**How it showed.** No member started after the restore. Stores of secrets often trim their values, and such a file works until then.

**Cause.** The restore appends a line, which then continued the last one.

**Fix.** It writes a line end first. The format ignores blank lines.

**Test.** `ClusterBootstrapPermitTest.aFileWithoutItsLastLineEndIsRenewedToo`
