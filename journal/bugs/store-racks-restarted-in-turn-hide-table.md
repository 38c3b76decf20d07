# Restarting two racks in turn hid a table

**Found by** a model that tested the operator's tools.

**How it showed.** A table that was written while the first rack was down could not be read while the second was, although `stowage cordon --rack` had said that it may be stopped.

**Cause.** A cordon asked only whether jobs needed its workers, and the first rack was `up` before repair had given it the new files. Files without a declared place, and those of past versions,
would never have reached it: repair kept them on their three holders, in whatever racks.

**Fix.** The command also waits until each file of its workers is on another worker that answers (`CopiesElsewhere`). The catalog looks for such files in steps of 50,000. Repair gives every file a holder in a second rack.
If no file moves for ten minutes, or the cluster has no other workers, the command fails and says that they are not safe to stop.

**Test.** The script of this name, and `StoppedRackTest`.

**Cost.** A cordon calls every other worker, and takes one pass over the catalog's lists of holders. SIGTERM alone still waits only for jobs.
