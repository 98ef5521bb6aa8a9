# The queues' client deadlocked while a bookie started

Fixed. Stop.

**Found by.** A developer, while fixing [`destroy` in a clone](destroy-in-a-clone-dropped-the-originals-slot.md).

**How it showed.** Once, on a busy machine, `run` was killed and started again. Capture said "too few queue nodes answer", and neither tried again nor went on for the three minutes that the test waited.

**Cause.** A bookie closes every connection between binding its port and starting. When the start of TLS fails so, BookKeeper's client holds the connection's lock and waits for the socket's thread, which can be waiting for that lock ([B16](../bugs-in-the-libraries.md#b16)).
Requests that wait for a connection have no timeout. Any node with TLS could meet this at any bookie's start.

The hung process left no thread dump, and over 100 more restarts did not hang. Its log fits this deadlock, and a loop of reads at a socket that closes each connection ran into it within 15 s.

**Fix.** `BookieConnections` closes such a connection without waiting. The same loop then ran five times to its end, with 30,000 connections each.

**Cost.** One more [patch to BookKeeper's internals](../bugs-in-the-libraries.md#b16), to be checked at each upgrade of it.

**Test.** `BookieConnectionsTest.aFailedStartOfTlsDoesNotWaitForTheSocketsThread`
