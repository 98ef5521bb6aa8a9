# A restart behind a large transaction filled the bookie's disk, and replication stopped

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** Capture restarted while the replica applied a large transaction. The bookie took no more frames, and the status blamed the cap.

**Cause.** Capture kept up to 2 GB of the WAL that it reread in a file of the data directory, past the bookie's reserve, and freed the file only once the bookie
had taken all of it. The frames of a stalled queue could do the same: they left 1 GB free, whatever the reserve.

**Fix.** The first file is gone: `WalRereader` keeps 16 MB in memory, and otherwise starts a second stream. `SpillArea` leaves the reserve free, 1 GB more, and
as much again as it holds.

**Cost.** After a restart behind a transaction of more than 16 MB, the source decodes it twice: [30 s more](../source-history.md) for 5 million rows. On a small
disk a stalled queue throttles capture sooner.

**Test.** `WalRereaderTest.whatDoesNotFitInMemoryIsReadFromTheSourceAgain`, `UnsentFramesTest.noFrameIsParkedInTheBookiesReserve`
