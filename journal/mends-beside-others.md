# What a mend keeps of others' work

## The problem
A timeline lists the changes to a table's rows and columns. A mend replaced the whole table with its branch's copy, and so undid whatever no timeline lists: layouts, indexes, grants, comments, retention and the ids by which views know columns.
It also could not be published once anybody had appended a row.

## The design
The catalog keeps these, since it alone sees every change, and a planner's mistake then cannot lose them.

| What | Evidence | Where |
|---|---|---|
| Grants, comments, retention | For each night and attribute: the value before the night, each step's, and the one that the night left. Any other value is somebody else's. | `NightAttributes` |
| Layouts and indexes | For each part of a table's design, who changed it last, and where in the timeline | `DesignCarrier` |
| Columns' ids | The published column of the same name and type | `PrivateCopyEditor.reviveColumns` |
| Appends since the plan | Entries of the timeline that only append | `WriteCarrier.catchUp` |

## Options that were not built
- **Enter all of these into the timeline,** as changes of the definition. That is the least code, but one CREATE INDEX or GRANT would make every earlier night stale, although the evidence is there.
- **Record others' GRANTs and COMMENTs.** Every such statement would pay for nights. Comparing with what the night left needs no record of them. It misses only a statement that changed nothing, such as a second GRANT of the same right, which a correction then takes back.
- **Put the old rows into the present layout before the replay.** It copies once and not twice. But a REPLACE SUBPARTITION would then name a day of another time zone, and remove rows that the night never wrote.
- **Send ALTER TABLE ... SET at the end of the branch.** That takes the owner, and the text of a layout lacks its time zone.
- **Have appenders wait for the mend.** A mend may take hours, and a feed must not stop for that long.
