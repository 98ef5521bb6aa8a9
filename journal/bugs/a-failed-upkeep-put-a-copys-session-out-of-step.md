# A failure between two actions put a copy's session out of step for good

Fixed. Stop.

**How it showed.** After `fsync` was turned off and on again on the replica, the gate reconnected twice a second and published nothing. At other times it logged "answers no action".

**Cause.** The check of `fsync` and the settings ran after an action had been answered. The controller took its failure for the answer to the next action, which was still
queued. The new session then took that action for its `Connect`, and so on. A connection that broke during the check did the same.

**Fix.** The check runs after an action has been taken, as on heads.

**Test.** `AcceptTest.nothingIsPublishedOnAReplicaWhileItsFsyncIsOff`
