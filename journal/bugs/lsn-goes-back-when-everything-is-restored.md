# The consistent LSN goes back if the source, the replica and the data directory are all restored

Unavoidable. Wrong answer.

**Found by.** Work on [resync-went-below-what-restored-copies-had-shown](resync-went-below-what-restored-copies-had-shown.md).

**How it shows.** All three came back from one backup. Tidemark went on from there without a word, and readers got a lower consistent LSN than they had seen. `resync --all` did not refuse, and ended below it too.

**Cause.** Tidemark knows how far it has published from the source's notes, the queues, ZooKeeper and the copies. All of them have gone back.

**Proof.** Take two runs that are the same until a moment at which all disks are imaged. In the first, the power fails at that moment and returns a day later. Tidemark must then go on from that LSN, with no operator.
In the second it runs on, readers see more, and a day later all images are put back. Every byte that Tidemark can read is then the same in both, and so is the clock. So it goes on in the second too.
What tells the runs apart is known only to the readers. The source itself gives its own clients the older state in the same way.

**What is covered.** The proof needs every disk that Tidemark can reach to go back. If the source, the data directory or a copy that answers is newer, the restore is noticed (`SourceRestoreTest`, `RestoredMainSiteTest`).
A newer copy that does not answer is as good as absent: in the first run it might be lost for good, and the others must go on without it. When it returns, [it is left as it is](second-site-is-overwritten-if-the-node-is-restored-with-its-memory.md).

**Checked.** Tried against it: a restore of files leaves new inodes and change times, but so does a move of all three to new disks, which must go on. Leaping ahead by the time that has passed would need a bound on the rate of WAL,
and would hide from readers that their commits are gone. A witness outside the images only widens what has to be restored.

**How to avoid it.** After such a restore, and before you start Tidemark, advance the source's WAL beyond any LSN that readers have seen, as the hint of `resync --all` says.
Keep readers away until `tidemark wait` has returned. The commits since the backup are lost all the same. Or keep a witness: restore no data directory that is intact, and keep a second site out of the restore.

**Test.** `lsn_goes_back_when_everything_is_restored` in [it/known-issues](../../it/known-issues), expected to fail.
