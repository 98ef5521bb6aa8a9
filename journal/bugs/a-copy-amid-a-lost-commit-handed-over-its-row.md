# A copy that was amid a lost commit could hand over its row

Fixed. Wrong answer.

**Found by.** One failure of `RestoredShardedSiteTest.aCopyOfAnotherHistoryHandsNoRowOver` on a busy machine. It was first put down to a batch that had overwritten the test's mark.
That can happen, and the test now waits for such a batch. But with the sender held amid its commit, it failed every time.

**How it showed.** As in [a-kept-copy-handed-over-a-row-of-a-lost-history](a-kept-copy-handed-over-a-row-of-a-lost-history.md), a shard stored a large value of a history that the source had lost.
It needs a key update at the same LSN in both histories. The tests plant the other history's row; it has not been seen after a real restore.

**Cause.** The admissions judge a copy by its channels' last whole commits. A moved row is saved amid a commit, so a copy could have one and seem to have lost nothing. Amid its first commit, it even passed with an unknown attempt.
Nor can they tell two histories apart that one attempt has read. And a row on the receiver's own copy was not checked at all.

**Fix.** A saved row has its commit's time, and is taken only for a commit of that time, on any copy. New queues may give a commit another time, so attaching a copy to them clears it.
Such rows, and those of the released format, are judged by the admissions alone, which now refuse an unknown attempt amid a commit too.

**Cost.** One column in `tidemark_data.handover`.

**Test.** `RestoredShardedSiteTest.norDoesOneThatIsAmidTheLostCommit`
