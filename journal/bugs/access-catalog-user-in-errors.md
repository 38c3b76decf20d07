# The error of a failed login to an Iceberg catalog named catalog_user

**Scripts.** None; it was a lead.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** A JDBC catalog's message quoted the user, although no error may show an option's value.

**Cause.** `IcebergTableName` masked only the URI, the password, the token and the credential.

**Fix.** It also masks `catalog_user` and `catalog_oauth2_uri`, and leaves empty values alone.

**Test.** `IcebergTableNameTest`.
