# A mended date read later dates' exports through a symbolic link

**Found by.** A model that tested the last fixes of nights and eviction.

**How it showed.** A backfill exported each date into its input folder, which one statement named through a link. After a late file, the first date counted 211 where 111 is right, with the exit code 0.

**Cause.** The export's URL was compared with those of the listed files as they are spelled.

**Fix.** Where either has a link, the listing is asked for the export's marks, which follow links. The job is then stale, as it is without a link.

**Test.** The script of this name, which failed before the fix.

**Cost.** One more listing for each such export. A link that only the cluster's machines have is not seen.
