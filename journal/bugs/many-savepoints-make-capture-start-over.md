# A transaction with very many savepoints made capture start over for ever

Fixed. Stop.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** A new walsender reread such a transaction in silence. Capture ended it and started another. With the physical decoder a handover
was enough.

**Cause.** The stream had a read timeout of 30 s. And capture reported only between messages, so the source ended a walsender that came back.

**Fix.** The stream has no timeout. A thread of its own sends a status every second, and asks for an answer while the reader waits. After 30 s without
one it asks the source what the walsender is doing. Only one that is gone, or has nothing to do, is given up. The rereading is as slow as before; that
is PostgreSQL's.

**Cost.** One thread, and a message each second.

**Test.** `SourceFaultsTest.aWalsenderThatIsSilentWhileItWorksIsKept`, `….aWalsenderThatIsSilentWithoutWorkIsGivenUp`
