# A node that has lost its queues takes its own old sessions for another Tidemark

Open. Stop.

**Found by.** The last promise check (promises 23 and 24).

**How it shows.** `run` returned with an old disk and was cut off for some seconds. While it replaced its queues, it exited twice with "another Tidemark is replicating to this replica". The next start worked. Nothing is lost.

**Cause.** Before it makes new queues, a node waits 5 s for the replica to be free (`ClusterBootstrap.adopt`). A session whose end the replica has not seen holds it for up to 30 s.
The case below shows that; that the promise check met the same cause is inferred.

**What was tried.** Nothing; it was found when the code was no longer being changed. A longer wait would also delay the refusal of a real second Tidemark.

**How to avoid it.** Start it again after half a minute, or let a service manager restart it.

**Test.** `node_meets_its_own_old_sessions` in [it/known-issues](../../it/known-issues), expected to fail.
