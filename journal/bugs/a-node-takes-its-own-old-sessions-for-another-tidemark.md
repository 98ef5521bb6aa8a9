# A node that has lost its queues takes its own old sessions for another Tidemark

Fixed. Stop.

**Found by.** The last promise check (promises 23 and 24).

**How it shows.** `run` returned with an old disk and was cut off for some seconds. While it replaced its queues, it exited twice with "another Tidemark is replicating to this replica". The next start worked. Nothing is lost.

**Cause.** Before it makes new queues, a node waits 5 s for the replica to be free (`ClusterBootstrap.adopt`). A session whose end the replica has not seen holds it for up to 30 s.
The case below shows that; that the promise check met the same cause is inferred.

**Fix.** A session counts only if it has run a statement in the last 4 s, as a live gate's does several times a second. A second Tidemark that is frozen for that long is fenced, and not detected.

**Test.** `SurroundingsTest.runWaitsForItsDisk…`.
