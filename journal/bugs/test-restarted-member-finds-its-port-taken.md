# A member that a test restarted found its port taken

**Found by.** A full build on an overloaded machine.

**How it showed.** `CatalogRollbackTest` could not start a member again, with "Address already in use".

**Cause.** Read from the code, and not reproduced: `RpcTransport.close` waits 2 seconds for its threads, and in a test no end of the process closes what is left. No other test uses that range of ports.

**Fix.** `InProcessCatalogGroup.stop` waits until the member's port is free.

**Test.** The tests of `catalog.server` that restart members.
