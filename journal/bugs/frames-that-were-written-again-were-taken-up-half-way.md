# After two bad disks, a copy could take up frames that were written again half way

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Two of three queue nodes lost frames that only a second site had taken. That site stood still for good: "the frames do not form a chain". In a unit test, a worker
whose cursor did fit a new frame skipped items of it, or the chunks before it, without an error.

**Cause.** Only the first copy's cursors were compared with the queues, once, and only by the number of frames. A worker compared offsets alone, and a new capture writes the same WAL
to much the same offsets, but in other frames and streams. By reading, a ZooKeeper that had gone back could also give a capture its predecessor's number, and the rows of a
resync were looked for only in queues that are not replicated.

**Fix.** A frame says whether it is its attempt's first. A worker changes to another attempt only there, and only between frames (`ChannelProgress.Cursor.admits`). `OldQueuesCheck` puts
the same question for every copy, after a takeover and whenever the copies stand still, and makes new queues once the source and the first copies answer. An attempt's number is at least the time
in milliseconds. The rows of a resync are looked for in all queues.

**Cost.** One more flag in a frame. While the copies stand still, a login to each every ten seconds.

**Test.** `WorkerTest.aFrameThatWasWrittenAgain...`, `WorkerTest.anAttemptIsNotJoinedAfterItsFirstFrame`, `TwoBadDisksTest.queuesThatEndBeforeAnotherSitesCursorsAreReplaced`.
