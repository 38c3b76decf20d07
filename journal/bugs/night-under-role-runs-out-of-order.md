# A job did not wait for one that named its input through "$user" under SET ROLE

**Found by.** A model that tested nights.

**How it showed.** The report ran beside the load, and counted no rows.

**Cause.** The command took "$user" for the login, and the cluster for the current role.

**Fix.** `SessionContext` follows the role as it follows the search path, through SET LOCAL and RESET ALL too.

**Test.** `OrderOfFilesTest.theUsersSchemaIsThatOfTheRole`
