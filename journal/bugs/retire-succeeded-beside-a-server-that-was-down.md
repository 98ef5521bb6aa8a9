# `retire` exited with 0 beside a server that it could not reach

Fixed. Wrong answer.

**Found by.** A reading of the merged code; [the merge](../merging-growth.md).

**How it showed.** The site's server was down, and had shown an update that the other site lacked. `retire` said "Site west is retired" at once. Readers who moved saw the older state, and the server would have answered again when it returned.

**Cause.** A server that did not answer counted as having published nothing, and the failure to close it was a warning. The head's lease was forgotten before the head was closed.

**Fix.** The other sites have to reach the gate's LSN, which no site is ever above. The command exits with 1 unless each server is closed or its database is gone, and only then removes the site's records.

**Cost.** For a server that is lost for good the command never exits with 0, though the site is out.

**Test.** `ReloadTest.aSiteThatIsDownIsNotClosedAndAnotherReplicatorAtItsAddressIsLeftAlone`
