# A folder and a glob in it gave one job different files

**Scripts.** `external-overlapping-urls-listed-apart`.

**Found by.** A review of [the fix for two calls with one URL](external-folder-listed-twice.md).

**How it showed.** Beside a producer, `read_csv('s3://b/in')` and `read_csv('s3://b/in/*.csv')` gave different counts in one query.

**Cause.** A listing was pinned by its URL, and a store has no snapshot that two listings could share.

**Fix.** `PinnedFiles` lets the first listing that covers a file settle whether it exists, and in which version. A later listing drops what an earlier one should have found and did not, and takes over what that did find.
A listing does not cover what it passes over: hidden and empty files, and links that it does not enter.
Files are still known by their endpoint and URL. So two paths that differ by a symbolic link are listed apart, and so are URLs that share no file.

**Test.** `PinnedFilesTest`. The script stays, since it shows that the calls of a job share what is pinned.

**Cost.** No more requests. A job fails with 55000 if a COPY changes the overlap between two listings, and the second has files of a COPY outside the overlap, since it might otherwise read half of one.
A URL whose files all arrived after an earlier listing that covers them has no files for that job.
