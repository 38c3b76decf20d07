# A subfolder whose name is not UTF-8 was passed over

**Found by.** A model that tested the feeds.

**How it showed.** `read_csv` and COPY left out its rows without a word.

**Cause.** The name was decoded with a replacement character. No folder had that text as its name, and a missing folder counted as empty.

**Fix.** A listing tells of a name that does not survive decoding, and the read is refused (22021) if its URL may mean that file or folder. A subfolder that goes while it is listed is an error too, as a file was.

**Test.** `ExternalFileListerTest`.
