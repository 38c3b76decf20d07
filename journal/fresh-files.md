# Joining files whose third copies are not yet listed

## The problem
`ConcurrentWritesTest` once saw a join of fitting layouts move a slice. A file is published on the first two workers that have it, and its writer may be any member of the copyset. Any two pairs out of three workers intersect, so two files
always share a holder. Three need not: they may be listed on A and B, on B and C, and on A and C. That takes a join of three tables, or a table with several runs. A copy on a spare breaks even a pair.
The third copies arrive within milliseconds, but the catalog hears of them only when all of a job's have, and up to 250 ms later.

`FreshFilesTest` makes that state on purpose, and the join moved rows in every run. That the one failure had this cause is inferred; its run left no record of the holders.

## The options
Only the last was built.

| Option | Verdict |
|---|---|
| Always write on the copyset's first member | It was so once, and made that member the limit of a narrow group |
| Always wait for the first member's copy | Every write would wait for one machine, where it now takes the quicker of two |
| Wait for all three copies before publishing | Every write pays for what few joins need |
| Poll the catalog, as COMPACT does | It cannot tell a copy that is under way from one that was left to repair, so each such join would wait in vain |
| **Ask the writers, when a task has no common holder** | Chosen. They answer as soon as no copy is under way, and so at once if there is none. |

A writer does not hear what became of a copy later. So the new holder reads its replica before a task relies on it. Otherwise a copy that was lost or damaged would fail every attempt until the writer had forgotten it.
Nothing is asked unless a task has no common holder, and the wait ends after 3 s.

## Deletion vectors of fresh files
`PatchedOutputsTest` then failed once in a whole build: a second patch ran in full. Over 400 rounds on a loaded machine, also with stalled tasks and slow syncs, did not repeat that. With reports of third copies 1.2 s late in place of 0.25 s, 9 of 196 rounds did.
The wrong guesses were a hedged task, and a patch's two seconds of patience running out. There were two causes, and both come from a vector being sent only to the *listed* holders of its file.

| Cause | Fix |
|---|---|
| A task ran on the unlisted holder C of a file listed on A and B, and wrote its vector on C and B. The catalog then knew of one reader, and refused the next patch. All nine failures were this. | A job reports the unlisted copies that it relied on before it commits. |
| A vector written on A and B reaches C only by repair, so C's copy of the file is of no use until then. A patch whose changed keys lay on C was given up, seven times in each run, and succeeded only because its next try chose other workers. | If a worker lacks nothing but vectors for a task that has no common holder, it is sent them. |

With both, none of 390 rounds failed, and no patch was given up. `FreshFilesTest` shows each cause without any timing. Two options were not built. Sending every vector to the whole copyset could publish it on two workers of which only one has the file.
Waiting for third copies before each DELETE would make all of them pay for what few joins need.

## What is left
Nobody waits for a busy link, on which a third copy may take an hour. There the awaited copy goes to the first member, unless that one lags or the racks forbid it, so most files share it.
After a fault there may be [no common holder at all](bugs/plan-fitting-layouts-move-rows-after-fault.md).
