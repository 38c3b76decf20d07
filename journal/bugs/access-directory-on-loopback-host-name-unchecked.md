# At a loopback address, a directory's certificate could name any host

**Found by.** A model that tested rights and logins.

**How it showed.** Through a local tunnel, a server with the authority's certificate for a printer was taken for the directory.

**Cause.** The LDAP library's `HostNameSSLSocketVerifier` passes every loopback address.

**Fix.** The JDK checks the name within the handshake.

**Test.** `ServerCertificatesTest.theDirectory`

**Cost.** A tunnel's URL must have a host name that the certificate has.
