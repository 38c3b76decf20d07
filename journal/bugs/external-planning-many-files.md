# Planning a folder of thousands of files took far more than 3 seconds

**Scripts.** `external-planning-many-files`

**Found by.** The review before the fixes began.

**How it showed.** 3,000 files behind 50 ms each took 15 s.

**Cause.** Every footer was read, in three requests.

**Fix.** A footer of a small file takes one request. If after two seconds the pace shows that more than 900 files cannot be opened in three, the query
is refused with 54000 and the advice to declare its columns.

**Test.** The script, which stays: it needs a slow store.

**Cost.** Such a query was slow and is now refused, [unless it asks to wait](external-slow-planning-refuses-import.md). Summaries are cached, so sending it again gets further.
