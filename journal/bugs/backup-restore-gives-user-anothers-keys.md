# A user from before a restore shared a restored user's job keys

**Found by.** A model that tested the operator's tools.

**How it showed.** A user without a schema, who was created in the new cluster before `stowage restore`, got the kept rows of a restored user's query.

**Cause.** A key knows its user by the id of the job that created the user, and both clusters count from 1. The check for a new cluster saw only users with a schema.

**Fix.** Once the backup's ids are reserved, the restore refuses a user who has one of them. A user who is created from then on has a later id.

**Cost.** An operator who has made a login first must make it again.

**Test.** `BackupFolderSharingTest.aUserFromBeforeARestoreGetsNoRestoredUsersKeys`.
