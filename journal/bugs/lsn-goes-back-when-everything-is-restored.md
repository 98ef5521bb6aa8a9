# The consistent LSN goes back if the source, the replica and the data directory are all restored

Open. Wrong answer.

**Found by.** A developer, while fixing [resync-went-below-what-restored-copies-had-shown](resync-went-below-what-restored-copies-had-shown.md).

**How it showed.** All three came back from one backup. Tidemark went on from there without a word, and readers got a lower consistent LSN than they had seen. `resync --all` did not refuse, and ended below it too.

**Cause.** Tidemark knows how far it has published from the source's notes, the queues, ZooKeeper and the copies. All of them have gone back.

**What was tried.** Nothing was built, since no fix is possible without a witness. Every byte that Tidemark can read is as it would be if all had been switched off at the backup, and then it must go on from that LSN.
The clock tells only that time has passed, which it also does while all are off. Only the readers know better.

**How to avoid it.** After such a restore, and before you start Tidemark, advance the source's WAL beyond any LSN that readers have seen, as the hint of `resync --all` says.
Keep readers away until `tidemark wait` has returned. The commits since the backup are lost all the same. Or keep a witness: restore no data directory that is intact, and keep a second site out of the restore.

**Test.** `lsn_goes_back_when_everything_is_restored` in [it/known-issues](../../it/known-issues), expected to fail.
