# Patching the outputs of jobs that recur

## The problem
Most of a night's jobs ran the night before, and a day changes under 2% of their input. Each output was computed and copied again in full, and copies are most of a night's bytes.
In a trial with hand-written DELETE and INSERT statements, recomputing only the changed keys cut the freight night's bytes to about 0.3. Signed deltas of sums saved under a tenth, and were not built.

## The design
- **The recipe is part of the table's version** (`model.table.Recipe`). Transactions, backups and replanning then keep it with its rows at no cost, and `TableChangeApplier` has the one switch that says which changes end it.
  Keeping it beside the views' definitions would have needed a check of the output's version, and would have put 9,000 outputs into every listing of the schemas.
- **The fingerprint is of the bound plan, not of the text.** It walks the plan's records by reflection, so that a new component cannot be left out. Printing the plan was rejected, since the notation is not made to be unambiguous.
- **Changes come from the table's history.** Two pinned manifests give the added and the removed files. The rows that an UPDATE took from a file that stays are the difference of two deletion vectors. An anti join on row ids would
  have read such files twice, and after a scattered MERGE that is the whole table. Instead a vector may itself have a vector (`DataFile.rowsLostIn`), which needed no new message or operator.
- **`KeyTracer` goes down from the output, and `PatchVerifier` goes up from the scans.** A rejection is an internal error, so the job runs by the naive plan. The verifier does not prove the arithmetic of moved bounds; only tests cover that.
- **Changed days become constants.** A semi join would have let the running job repartition a whole input by day, if it could not prove the broadcast to be within its budget. Partition keys stay in a semi join, which needs no exchange.
- **The deletion runs first, as a plan of its own.** That finds the changed keys twice. But it shows the true cost before anything is written, and a dear patch is given up by planning the job again.
- **Only a first attempt patches.** One rule covers lost races, takeovers, missing copies and dear patches. Its price is that a job whose coordinator dies is computed in full.
