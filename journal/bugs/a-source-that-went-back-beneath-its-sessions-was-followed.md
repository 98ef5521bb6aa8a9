# A source that went back beneath its sessions was followed

Fixed. Wrong answer.

**Found by.** Working out [when a reverted source can keep its connections](a-revert-can-splice-the-replication-stream.md).

**How it showed.** The source's `commit_limit` was set back while capture ran, as a revert sets it back. Capture went on, and raised it again with the next commit. That also erased the evidence for the next connection's check.

**Cause.** The note was compared only on a new connection. Plain TCP does not survive a revert that loses a noted commit, but nothing in Tidemark made sure of that.

**Fix.** The call that raises the note says what it expects to find. If the note is lower, it is left so and the attempt ends. The next one's check then judges the source.

**Cost.** None: it is the same call.

**Test.** `SourceRestoreTest.aSourceThatIsSetBackBeneathItsSessionsStopsIt`. It sets back only the note.
