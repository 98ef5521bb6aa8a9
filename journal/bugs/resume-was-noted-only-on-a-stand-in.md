# A resume was noted only on a server that stood in for the source

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** `resume` ran while a restored server had the source's address. The right server came back, and replication went on while it still noted the pause as in force. By reading, a machine
that then went back into the pause would have believed that note, and shown an LSN below one that readers had seen.

**Cause.** The notes were compared with ZooKeeper only when a gate began its term.

**Fix.** Capture also compares them before it reads from a new connection, and notes the end of a pause that ZooKeeper knows to be over. If source, queues and replica all go back into the pause together, nothing is left that could tell.

**Cost.** None.

**Test.** `SourceRestoreTest.theSourceLearnsOfAResumeThatAnotherServerHasNoted`.
