# COPY from a URL merged the rows between two inch marks

**Found by.** A model that tested the fixes to files, before any release had them.

**How it showed.** The four rows from `1,12" pipe` to `4,8" pipe` were loaded as one, in silence. 8d2475ac8 loaded all four.

**Cause.** [The fix that stopped COPY's guesses](csv-copy-from-url-guesses-values.md) gave it PostgreSQL's rule, by which a quote opens a quoted part anywhere.

**Fix.** Such a quote has two readings, so it is refused, or is a bad line. COPY and `read_csv` have one tokenizer again.

**Test.** `CopyFromUrlTest.aQuoteWithTwoReadingsIsRefused`

**Cost.** A feed with bare inch marks needs `QUOTE ''`, or `read_csv`.
