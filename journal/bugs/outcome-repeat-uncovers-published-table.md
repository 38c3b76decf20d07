# After a repeat, the name of a temporary table can mean a published one

**Scripts.** `outcome-repeat-uncovers-published-table`, which is open.

**How it showed.** A session's temporary `stage` hid a published `stage`. A repeat could not fill it, since the first sending had dropped its source. The session's next query read the published table, and its DELETE emptied it.

**Cause.** [The repeat drops such a table](outcome-repeat-leaves-wrong-temporary-table.md), and the name then finds the next one on the search path.

**Fix.** None has been tried. The session could go on resolving the name as temporary until it is dropped, renamed or created again. That must follow rollbacks, and cover the views that went with the table.
The drop stays meanwhile: without it every such repeat leaves a table with wrong rows, whatever its name.
