# A replan forgot the recorded roles

Fixed. Security.

**Found by.** A reading of the merged code; [the merge](../merging-growth.md).

**How it showed.** It was not seen on a running system. A gate that started after a replan could have published a commit ahead of a membership that was revoked before it.

**Cause.** The record of the roles names its queues, and a replan changes their id.

**Fix.** `StoredRoles` takes the record of any queues of the same lineage. The first fix took only the predecessor's, which depends on capture having written the record between two replans.

**Test.** `StoredRolesTest`
