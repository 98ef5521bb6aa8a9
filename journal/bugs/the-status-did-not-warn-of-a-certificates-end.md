# The status did not warn that the certificates would end

Fixed. Status.

**Found by.** An independent test of the operator's tools.

**How it showed.** The certificates of three running nodes expired. The commands no longer reached a gate, and a rolling restart stopped the replica until the last node had restarted.

**Cause.** Only a node's start looked at the date.

**Fix.** The status has the same warning, for the certificate that the gate runs with. The nodes' are usually made together; one that ends earlier than the gate's is still only in its own log.

**Cost.** None.

**Test.** `TlsIdentityTest`, which does not run the status.
