# Each channel skipped a change if the queues were lost while a table was being closed

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The data directory was lost between the barriers that close a table after unreported DDL. After the next start, the replica stopped for good at
the next barrier. From reading, a channel whose next change was a row skipped that row.

**Cause.** A channel's position counts the changes that it has applied of its next commit. [The closing commit](ddl-without-a-trigger-shows-half-a-transaction.md) is not in the WAL, so new
queues lacked it, and the count was taken for that of the next commit.

**Fix.** Before new queues are attached, the channels leave such a commit: all finish it if one has, and otherwise all begin it again (`leave-early-closure.sql`).

**Cost.** None.

**Test.** `NewQueuesTest.channelsAmidAnEarlyClosureSkipNoRow`
