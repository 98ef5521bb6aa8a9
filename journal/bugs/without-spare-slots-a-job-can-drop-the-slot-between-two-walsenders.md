# Without two spare slots, a job can drop the slot between two walsenders

Open. Stop.

**Found by.** An independent test of [the fix for a spliced stream](a-revert-spliced-a-stream-with-no-second-decoding.md). That fix causes it, and stays, since it ends a wrong answer.

**How it shows.** Under logical decoding with `max_replication_slots = 2`, a job dropped inactive slots every second. It took Tidemark's within some 10 s, and replication stopped until `resync --all`.

**Cause.** Without a slot for the second decoding, capture replaces its walsender up to four times a second. PostgreSQL cannot hand a slot from one to the next, so it is inactive in between.

**What was tried.** Nothing was built. Each of these has a worse price:
- [A copy of the slot](a-job-that-drops-inactive-slots-takes-tidemarks.md) for that moment would take the last free one, and so make `verify` and the source's other users fail at random.
- Replacing the walsender only after a silence would let [a quick revert](a-revert-can-splice-the-replication-stream.md) splice the stream of any such source.

**How to avoid it.** Keep two slots free, as capture's warning asks, or have the job leave `tidemark_*` alone.

**Test.** `job_drops_the_slot_between_two_walsenders` in [it/known-issues](../../it/known-issues), expected to fail.
