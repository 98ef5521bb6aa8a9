# `/readyz` gave 200 while no new reader could connect

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The replica's database had `ALLOW_CONNECTIONS false`. A smart shutdown, which waits for Tidemark's sessions, turns new readers away too.

**Cause.** `ReaderProbe` keeps its session to the server.

**Fix.** Every 2 s it also opens a new one. If the server is full, or refuses only Tidemark's login, that does not count: other readers may be getting answers.

**Cost.** One short connection every 2 s to the replica or the active head.

**Test.** `ObservedHealthTest.aReplicaThatLetsNobodyInIsNotReady`
