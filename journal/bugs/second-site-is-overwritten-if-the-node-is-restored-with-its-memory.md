# A second site is overwritten if the source and the node are restored with the node's memory

Open. Lost data.

**Found by.** A developer, while fixing [second-site-is-overwritten-if-the-restore-is-forgotten](second-site-is-overwritten-if-the-restore-is-forgotten.md).

**How it shows.** The source, the first replica, the queues and the running capture all return to one snapshot of their machines, memory included. The second site, which alone has the last commits, is away.
When it returns, it does not fit the queues and is rebuilt, and those commits are gone. This was found by reading, and shown by giving the copy's cursors the attempt of the new history.

**Cause.** Two histories are told apart by the capture attempts that read them. Here one attempt goes on in both, and nothing inside the snapshot can tell that it runs for the second time.

A smaller gap is left too, by reading. A copy that capture could not ask, but that apply reaches before capture has accepted the restored source, can take new rows on the channels that have lost nothing.
Its lost commits stay, and it is not rebuilt.

Two more checks go by the start time of the source's server, and so miss a source that alone is restored with its memory, by reading:
[during a resync of all tables](a-restore-during-a-resync-overwrote-the-second-site.md), and [for a first copy from a backup](an-old-replica-without-a-directory-waited-for-an-operator.md). Restart such a source before Tidemark reaches it.

**What was tried.** The fix above records every attempt, and so covers a source that is restored with its memory as long as capture starts again, but for those two. More would take a random name for every few commits, which the frames and the cursors carry
and the records keep for as long as a copy may be away. That was not built.

**How to avoid it.** After restoring a snapshot with memory, restart Tidemark before the source takes writes. Or take a site that is away out of the configuration, and save what only it has before you put it back.

**Cost.** None; nothing was changed.

**Test.** `second_site_is_overwritten_if_one_attempt_reads_both_histories` in [it/known-issues](../../it/known-issues), expected to fail.
