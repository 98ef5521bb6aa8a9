# A restarted server stayed closed while its rebuild waited

Fixed. Stall.

**Found by.** The simulation, in about one seed of 5,000.

**How it showed.** A single server was to be rebuilt, and the rebuild waited for capture or for a snapshot. The server restarted, and refused readers although it still had all that was published.

**Cause.** The gate has no publishing session with a copy that is being rebuilt.

**Fix.** The restart ends that try of the rebuild. The gate reopens the server before the next.

**Test.** `StagedFaultsTest.aServerThatRestartsWhileItsRebuildWaits…`. `RebuildRunner.failOnRestart` has no test on a real server.
