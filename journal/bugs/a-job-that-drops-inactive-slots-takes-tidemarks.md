# A job that drops inactive slots stopped replication

Fixed. Stop.

**Found by.** A reading of what the documents admitted.

**How it showed.** While the physical decoder is at work, the slot shows as inactive. A job that drops such slots took it, and replication stopped until `resync --all`.

**Cause.** The slot is advanced in SQL, which holds it only for that call.

**Fix.** Such a job can still drop the slot, but nothing is lost with it. From before the walsender ends, capture keeps a temporary copy, which is active for as long as its session lasts, and advances it behind the slot (`SpareSlot`).
When the slot is gone, the decoder hands over. The slot is made again from the copy, with `failover`, and a walsender takes it. Meanwhile the copy answers for the slot, and `synchronized_standby_slots` still holds.
A new capture does the same with a frozen one's copy, and then ends that. `destroy`, a promotion and `resync --all` end the copy first.

**What went wrong.** An independent test found that the first version left the slot alone during the initial sync, and did not make it again while capture was throttled.
Now the sync keeps a copy too, and the copy's own session makes the slot again whenever no audit counts on its position.

**What was rejected,** all on paper.
- Only a walsender holds a lasting slot for good. One that is started beyond the end of the WAL would send nothing, but would still collect every change and spill each large transaction to the source's disk.
  One that is [held by half a message](a-revert-can-splice-the-replication-stream.md) keeps the source from shutting down.
- Copying anew after each advance would spare the second advance. But any error drops a session's temporary slots, and copying fails if the job strikes just then.
- Making the slot again without a handover: it is then behind the audit's sample, which would pass for a wrong decoding.

**Cost.** A session and a slot on the source, which reads the WAL for each advance twice. That was not measured. The WAL is kept for one more pause of 1 to 5 s, and for a minute if capture freezes and no other takes over.
Each time the job strikes there is a handover, and a standby has to synchronize the slot anew.

**Limits.** As under logical decoding, the job takes the slot of a Tidemark that is stopped or restarting, here also if that begins within one pause after the job. So it does in the moment between the sync and capture, and a job that runs every 50 ms can win the race against a new walsender. The last free slot is not taken for the copy.

**Test.** `DroppedSlotTest`
