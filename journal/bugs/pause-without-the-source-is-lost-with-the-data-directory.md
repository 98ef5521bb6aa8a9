# A pause that the source has not noted is lost with the data directory

Open. Status.

**Found by.** Developers or testers of this round's fixes; which of them was not recorded.

**How it showed.** `pause` exited with 0 while the source was down. The data directory was lost before the source was back, and the replica moved on without a `resume`.
By reading, the same holds for a second pause at the very LSN of one that has ended.

**Cause.** Only its [note on the source](../../docs/source.md#notes-on-the-source) carries a pause over to new queues. If that cannot be written, the gate logs a warning and tries again later.

**What was tried.** Nothing was built. To refuse would leave no way to pause without the source.

**How to avoid it.** If the log says "cannot note the pause on the source", keep the data directory until the source is back.

**Test.** `pause_without_the_source_is_lost_with_the_data_directory` in `it/known-issues/restores.py`.
