# A waiting site went back with queues from before their successors

Fixed. Wrong answer.

**Found by.** The simulation.

**How it showed.** In the simulation (`RESTORES:12515`): the queues were replaced, a table was resynced, and then all disks and the slot
went back to before that. The site opened just before the table's closing, below what its readers had seen.

**Cause.** A resync that named other queues was always taken for one of earlier queues. The copies kept the table closed, and the
site took itself to have waited all along.

**Fix.** `ResyncedRows` begins where the WAL ended when the queues were made. Any resync beyond it that is not on record shows an old
disk, and the queues are replaced.

**Cost.** None.

**Test.** `ResyncedRowsTest.aResyncOfLaterQueuesShowsThatTheyHaveAnOldDisk`.
