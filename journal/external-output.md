# Locations, and publishing external files

## Publishing
Tasks fail, and run twice, and a store has no transaction. Neither partial nor duplicate output may look complete.

| Option | Outcome (all reasoned) |
|---|---|
| Tasks write their final names | A failed job leaves part of its rows, and a late speculative task writes after the job has ended. |
| Write a temporary folder, and rename it | One step in a file system. In S3 it copies every byte. |
| A manifest that lists the valid files | Other systems do not read it. |
| **Tasks leave their files unpublished, and the coordinator publishes one run of each** | In S3 this is a multipart upload that lacks only its completion, as in Hadoop's magic committer. In a file system it is a hidden name. |

That leaves the moment in which the files appear one by one. `_INCOMPLETE` covers it. It is created only if absent, so it also excludes a second
writer.

**Wrong guess:** that a coordinator could check that the marker is still its own, and then act. A pause can follow any check, so the store
itself must refuse a late request. All three kinds of output now follow one protocol (`OutsidePublisher`):

1. The catalog records the publication, fenced as a Commit is. Only one job may have one for a URL, and only its owner can end that job.
2. The owner publishes. After any failure, and after a takeover, it **settles**: it discards what is pending in the store, looks at what has
   appeared, and finishes or undoes that.
3. Only then does the job end, or run again.

| Late request | Why it is harmless |
|---|---|
| Publishing a data file or a marker | Both are pending files, which appear only once, and not after they were discarded. |
| Deleting a data file | Its name is its attempt's own. |
| Deleting a marker | In S3 it names the marker's ETag. In a file system it is a move into a hidden folder, which was discarded. |
| An Iceberg commit | It cannot be called back, so every owner makes the same commit, from a description in the store. It takes effect once. |

## A failure after publishing
For a while a job that failed or was cancelled when it might have published ended with 40003, which needed no new command. But its key then never
got an outcome, and its folder could stay unreadable. The record of step 1 replaced that. Its price is that a job whose store stays down cannot be
cancelled; dropping its location ends it.

## Locations
A user who could name any URL could read the cluster's secrets file, or use a node's instance role. So every URL must lie under a location.

- URLs are made canonical once, and `..` is refused and not resolved. "Under" is then a comparison of texts at a slash.
- A glob is matched against a listing of the location. It is never expanded into paths, so it cannot lead outside.
- Coordinators and workers both resolve symbolic links, and refuse those that leave the location. The resolved path is then opened one folder
  at a time, so swapping a folder for a link [wins nothing](bugs/access-symlink-race.md).
- All option values are masked, and not only those known to be secret. A text that does not parse is cut before its options. A store's own
  error message is dropped, because some quote the request's key.

Credentials travel to the workers inside tasks, over mutual TLS. The alternative, a file of credentials on each of 600 machines, keeps them out of
the catalog, and is still available: a location without keys uses each node's environment.
