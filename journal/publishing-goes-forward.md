# Publishing outside only goes forward

## The problem
Three open bugs had one cause: where the facts were missing, we guessed the convenient answer.

| Bug | The guess |
|---|---|
| [A withdrawn file was published again](bugs/external-withdrawn-file-published-again.md) | An abort that the store accepted had discarded the file. Some stores also accept it after a late request has published the file. |
| [A dropped Iceberg table came back](bugs/external-iceberg-create-after-drop.md) | Where registering fails, a plain creation will do. It can arrive late, and carries no condition but a free name. |
| [`run` missed an alias](bugs/command-run-misses-iceberg-alias.md) | Two names are two tables. |

## A single file
| Option | Outcome |
|---|---|
| Keep withdrawing, and add evidence | None is left to add: the store's answers are the same in both histories. |
| Never run again, whatever is at the URL | Built first. `external-lost-answer-fails-write` failed: a file that replaces equal bytes keeps its ETag, so one lost answer became a doubt. |
| Retry for ever | A URL that the store will never accept would stay locked. |
| **Retry, then discard the pending file and report the doubt, unless the old file is still in place** | No job runs twice. A store's late refusal of a new file is no longer a definite error. |

The witness is now kept until the job ends, so a late request that marks it still confirms the job. Before, it had to be discarded first to mean "given up".
Folders keep their undoing, since their markers prove what happened.

## Creating an Iceberg table
The fallback is gone, so a catalog that refuses to register gets no CREATE. We first told a refusal by the library's exception, which failed for 404, 405 and 406: it throws the
same class for those as for a gateway's 504, after which the request may still take effect. `StatusRecordingClient` therefore notes the status. A 500 counts as passing, and is retried.

## Aliases in a night
Only names with the same last part are compared, so most nights ask the cluster nothing. Equal UUIDs make one object. Names without a UUID cannot be merged: that was tried before, and made
`CREATE TABLE prod.db.t AS TABLE stage.db.t` seem to write its own input. They get edges in the order given instead, after the waits for later files are settled, and only where no cycle results.

## What stays
A folder [appears file by file](bugs/external-folder-appears-file-by-file.md), and [a file taken at the instant of a fault](bugs/external-taken-file-in-doubt.md) is in doubt. Neither has a fix, so the manual states
them as limits. Their scripts, and those of the first two bugs, were last in cbe1aa43.
