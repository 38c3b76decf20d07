# `stowage import` refused a local CSV file whose lines end with carriage returns

**Scripts.** None. It was caused by [the refusal of stray carriage returns](external-input-silently-changed.md).

**Found by.** [A second review of the fixes to external files](external-review.md#a-second-review).

**How it showed.** The import failed with 22P04, although the same file loaded from a location.

**Cause.** The client sends the bytes of all files as one text, and ends each with a line feed, which made a text of mixed endings.

**Fix.** It parses such files itself, and sends their rows.

**Test.** `SqlClientsTest.importTakesFilesWhoseLinesEndInDifferentWays`
