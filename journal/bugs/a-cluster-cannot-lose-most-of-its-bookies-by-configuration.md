# Capture waited for bookies that were taken out of the configuration

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** Three nodes were stopped, and one was started with a file that had only itself. Capture stayed at "too few queue nodes answer", and named no remedy.

**Cause.** The open ledgers were written to three bookies, and fencing them takes two.

**Fix.** One bookie of three may lack acknowledged frames, so going on with it alone is not safe. If too few of a ledger's bookies are in the file to fence it, the queues are made anew from the source, as after the loss of two disks.
That waits until every bookie of the file has registered, since one whose address has changed is known by its old id until then. It also waits for the source: without that, the removed nodes have the only copy.

**Cost.** If the source has released WAL that the replica lacks, all tables are copied again. If the leading gate has left the file too, [the rule for gates](../changing-nodes.md#from-day-to-day) still holds, and the log names its remedy.

**Test.** `TwoBadDisksTest.queuesWhoseBookiesHaveLeftTheFileAreReplaced`
