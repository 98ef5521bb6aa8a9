# A machine that restarts with the only node and the replica refuses readers while the source is down

Open. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** `run` and the replica restart together, with intact disks. Readers get 40001 for as long as the source is down, or cannot be followed.
With the source up, they get it until the replica has applied all that capture had read, which took 20 to 75 s on an overloaded machine.

**Cause.** An only copy of the queues [may have gone back](consistent-lsn-went-back-with-new-or-old-queues.md) together with the replica. The source is the only other witness, and a restored one has old notes.

**Why no fix is possible.** Take an image of the stopped machine. Let it run on and publish more, stop the source, and put the image back. Byte for byte, it now finds what it
would find after a plain restart, and nothing else answers. To open in one case is to go back in the other, which `NewQueuesTest.aMachineThatGoesBackWithQueuesAndReplicaNeverAnswersWithLess` forbids.

**How to avoid it.** Restart Tidemark and the replica one at a time. If no disk was restored, run the statement that the status gives. [A cluster](a-restored-cluster-opened-its-restored-replica.md) does the same. `promote --source-lost` works.

**Test.** `restarted_machine_stays_closed_while_the_source_is_down` in [it/known-issues](../../it/known-issues), expected to fail.
