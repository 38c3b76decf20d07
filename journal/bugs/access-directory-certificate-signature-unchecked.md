# A directory's certificate passed without its authority's signature

**Found by.** A model that tested rights and logins.

**How it showed.** With `authorities` in ldap.conf, a server whose own authority had the trusted one's name and key identifier got the users' passwords, and decided who logged in.

**Cause.** The LDAP library's `PEMFileTrustManager` matches a certificate with its issuer by those two, and verifies no signature.

**Fix.** `DirectoryTlsSockets` loads the file into the JDK's PKIX trust manager, for `ldaps` and for StartTLS. The other clients of TLS were examined too: S3, Iceberg's REST catalogs, `read_postgres` and the commands use their libraries' ordinary checks, and needed no change.

**Test.** `ServerCertificatesTest` shows each client a genuine, a forged and another host's certificate, and looks at whether it then says anything.
