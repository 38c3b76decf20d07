# A statement that failed kept a location's credentials in system.jobs

**Scripts.** `access-keys-in-job-text`

**Found by.** The review before the fixes began.

**How it showed.** A CREATE LOCATION with a comment or a wrong word among its first words, or a key passed to `read_csv`, stayed in `sql_text` in full.

**Cause.** The pattern at which a text that does not parse is cut knew too few words, and a text that parses is not cut at all.

**Fix.** The cut comes at any word that ends in or holds the name of a credential, at a location's name, and at a URL with a password. The parser refuses such an option or URL in a table function, so that text is cut too. So are options such as `api_key`, `accessKeyId` and `passwd`, and signed URLs, and a syntax error does not quote a URL with a password.

**Test.** Seventeen more statements in `LocationsTest.credentialsShowNowhere`.

**Cost.** Of a text with a syntax error, less is kept and quoted if it has a column such as `api_token`.
