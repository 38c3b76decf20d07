# A superuser's clone settled for a name that a user had taken

**Scripts.** `access-clone-settles-for-taken-name`

**Found by.** A model that tested rights.

**How it showed.** CREATE TABLE IF NOT EXISTS ... CLONE did nothing, and his next INSERT filled her table.

**Cause.** That check was made only for planned statements, and a clone is a schema command.

**Fix.** It is refused too. So is CREATE OR REPLACE FUNCTION, which left the function hers to rewrite, unless that is in her own schema.

**Test.** `HistoryRightsTest.aSuperuserDoesNotSettleForANameThatAUserTookFirst`
