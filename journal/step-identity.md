# What a step is

## The problem
A mend undid a step wherever a new one of the same file wrote the same table, and it guessed from four signs which file was the same. It knew nothing of parameters or roles.
A wrong guess one way deleted a day, and the other way it appended twice. Ten reproductions did one or the other with the exit code 0.

## The design
- **A step is what it says:** its words, its settings and its role, in whichever file (`StepMatcher`). So a night that has only moved is done.
- **A step that the command lacks is withdrawn** if the command names its file by the same path and with the same parameters, or says `--absent undo`. Only a withdrawn step is undone. The record keeps that state.
- **Any other is left out.** If a new step would write or read its work, the whole night is stale (`AbsentWork`). No step is then listed, so the mistaken command leaves nothing that a later one could take for evidence.
  A file may still be corrected by itself where it only reads another, if one command has had both.
- **A done step keeps the parameters for which it ran,** and does not run again for others, or from another file (`RepeatGuard`). Otherwise `INSERT INTO sales TABLE delivery` would replace the first day by the second.

## Options
These were reasoned, and not built.

| Option | Why not |
|---|---|
| More signs of a move | `east/load.sql` beside `west/load.sql` has all the signs of `v1/load.sql` beside `v2/load.sql`. |
| Refuse any other parameter under a name | One night may run a file for each region, into separate tables. |
| Tell withdrawn steps by the runs of their files | One path may have several sets of parameters, and a step may change its file. |
| Let `--absent keep` treat shared statements as new | A night that has moved would append twice. Such a command stays stale, and another name does what is wanted. |
| Undo a removed statement unasked | A file that was cut short, or a migration that was tidied away, would lose its rows. |
| Hold back only the steps in doubt | The others of a second day would run under the first day's name. |

## Open problems
- The planner and the catalog publish a branch only with a step that writes the table. So `--absent undo` corrects a removed change of rows by a DELETE of none, and cannot take a removed CREATE, ALTER or DROP back.
- A moved file from which a statement was removed, and to which none was added, has no new step. Its old work is only listed.
