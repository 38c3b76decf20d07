# Backups of a whole cluster

## The problem
`catalog backup` saved no rows, and each backup released the one before it. Only `export`, a table at a time and each at another moment, could survive the loss of the workers' disks.

## The options
All were reasoned, and none was timed.

| Question | Choice | What lost, and why |
|---|---|---|
| What is copied? | The stored files as they are, named by id, size and checksum | Parquet could be read by others, but every backup would decode and send every row, and a restore would sort and shuffle them again. |
| How is it known what is new? | By listing the folder | A list in the catalog or in the last backup misses files that somebody has deleted there, and those of a copy that broke off. |
| Who moves the bytes? | The workers, asked by the command | Through the command they would all cross one link. A job would have needed a new kind of task, and a job is one statement's attempt, which starts again after a fault. |
| Into what is it restored? | A running cluster, by three commands of the log | Writing the image into a member's folder, as `catalog restore` does, takes a stop, a start and a third step for the files, on every machine. |
| Do files keep their ids? | Yes | Erasure compares attempts with versions. So the new cluster must never have written a file, and its sequence forgets its gaps and jumps past the old one's. |

A copy is a named pin. A second copy to the same folder takes the name, which frees the pin of one that died and stops one that still runs, so no lock in the store is needed.
One command pins it and names it. At first those were two, so a process or a leader that died in between left a pin that no later copy freed.
`--keep` deletes only files that were listed before its pin was taken. [verified-backups.md](verified-backups.md) says how damage, clocks, late deletions and other clusters are handled.

## What is left
- Transfers do not pass through the workers' flow control, so a backup competes with jobs for the links.
- The command lists all files in its heap, and the last step of a restore is one long command. Neither has been tried with millions of files.
