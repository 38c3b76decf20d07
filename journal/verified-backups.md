# A backup that reports success can be restored

## The problem
Four scripts showed backups that succeeded and could not be restored, or that destroyed another: after one damaged byte, beside another cluster, after a wrong clock, and under a late deletion.
Each time the command had guessed, from a size, a folder's name, a clock or a listing.

## The options
All were reasoned, and none was timed.

| Question | Choice | What lost, and why |
|---|---|---|
| Is a stored file whole? | A worker reads it and compares its CRC32C, also after sending it. A backup thus reads all its bytes once. | The store's own checksum is metadata, which damage at rest does not change, and a plain folder has none. Checking a sample breaks the promise. |
| Whose folder is it? | That of the origin in its latest whole image. A restored cluster records the folder's latest name, and may go on from exactly there. | Letting clusters share it leaves a plain `restore` with an empty cluster's backup, and nothing fences one cluster's deletions from the other's uploads. A marker file would be one more thing that can be damaged, and released folders have none. |
| May a restored cluster delete its source's backups? | No | It may be a trial copy, or have restored an older backup than the best. The price is that somebody must delete them once. |
| Which is the latest? | A name sorts after its predecessor's | The catalog's counter is inside the images, so even `--list` would download them all. |
| What stops a late deletion? | A file that the predecessor does not name is sent under a name that includes the predecessor's, and so was never in a deletion's list | The fenced deletion of COPY needs conditional requests that not every store has. A random suffix would keep a copy that broke off from being continued. |

A restore finds a file's copies by listing, so the image did not have to change, and a file that a later backup has mended also mends the earlier ones.

## What is left
- A backup checks the files that it needs. One that only older backups need is not read again.
- If a restored copy takes a folder over while its source still runs, the source's next backup is refused, and it needs another folder.
- Backups that an earlier release misnamed by a wrong clock keep their order among themselves.
