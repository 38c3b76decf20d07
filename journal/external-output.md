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

**Wrong guess:** that OVERWRITE could delete the old files first. Going through the steps with a paused coordinator showed that it could
wake after another had finished the same job, delete that one's files, and then fail to publish its own. An attempt now deletes only files
that it listed while the marker was its own, and only after all its own files have appeared. The tests cover a takeover, a task that runs
twice and a failure while publishing. They do not pause a coordinator between those steps.

The catalog records the job as done after the files have appeared, so the two can disagree if the coordinator dies in between. The markers
therefore name their job, and whoever takes it over may replace its output.

## A failure after publishing
At first a job could be reported as cancelled or failed although its files or its Iceberg snapshot existed. That broke the promise that
any error but an unknown outcome means that nothing was published.

| Option | Outcome (all reasoned) |
|---|---|
| A new command marks the job as publishing, and `CANCEL JOB` is then refused | More jobs get a definite answer. But a job whose store stays down cannot be cancelled, and one that fails after a takeover still needs 40003. |
| Change only the client's reply | `system.jobs` and the key would still claim that nothing was published. |
| **Record 40003, unless whoever ends the job knows that it has not published** | It needs no new command. The user must sometimes look for output that does not exist. |

Only a coordinator that ran all attempts knows. Anyone else ends a job that has begun with 40003, and never as refused, which would free its key.
The work uncovered one more case: a cancellation replaced the 40003 of an Iceberg commit in doubt by 57014.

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
