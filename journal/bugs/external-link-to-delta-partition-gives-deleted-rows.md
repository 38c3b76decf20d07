# A link to a part of a Delta Lake table gave its deleted rows

**Found by.** A model that tested the feeds.

**How it showed.** The partition was refused under its own name, and read as plain Parquet through a link.

**Cause.** Markers were looked for only above the URL as it was spelled.

**Fix.** `EnclosingFolders` also looks above the real URL of each file that is reached through a link, for all kinds of marker.

**Test.** `ExternalFileListerTest`.
