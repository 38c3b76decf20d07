# Shared lists of files filled the coordinator

**Found by.** A model that tested the limits of statements.

**How it showed.** Under 200 small queries of a table with long subpartition values ended it.

**Cause.** The cache counted 64 bytes for each value in a list's key, whatever its length.

**Fix.** The values, and the ends of the key's intervals, are weighed by their size.

**Test.** `SharedFileListsTest`. Its `selectionsOfLongTextsEvictTheFirstList` shows that the charge makes room.
