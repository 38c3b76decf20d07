# Logging out did not end the token

**Scripts.** None.

**Found by.** A model that tested the console.

**How it showed.** A copy of the tab still read, and its token created a table.

**Cause.** The browser only forgot the token.

**Fix.** `DELETE /api/tokens` revokes it. Only the process that signed a token accepts it, so a list in its memory ends it everywhere.

**Test.** `HttpJobApiTest.loggingOutEndsThatTokenAndNoOther`
