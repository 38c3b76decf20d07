# A user could keep anybody's COPY from ever ending, with a folder called _SUCCESS

**Scripts.** None; [a review](access-last-review.md) found it.

**Found by.** [A review of the last fixes about rights](access-last-review.md).

**How it showed.** With INSERT on a location in a file system, she sent `COPY ... TO 'out/_SUCCESS'`. The next COPY to `out` got 40003 and stayed `running`, and the folder kept its `_INCOMPLETE`. Not even admin could cancel
the job, or drop the location without CASCADE. She made 70 such jobs in a minute and a half, and their retries filled the coordinator's log. A folder `._SUCCESS.x.pending` did the same to a COPY that had to be undone.

**Cause.** Hidden names do not count when a folder must be empty, and no file can be renamed over a folder, nor a full one be deleted like a pending file. The publication took that for a failure of the store, which it waits out.

**Fix.** `FileSystemObjectStore` creates nothing in a folder of either kind, for a COPY or an Iceberg table (22023). In S3 such a key is harmless. Somebody who puts such a folder there by other means, like one who makes the
folder unwritable, still holds the job up until that is undone.

**Test.** `CopyToLocationTest.noFolderCanTakeTheNameOfAnothersMarker`.
