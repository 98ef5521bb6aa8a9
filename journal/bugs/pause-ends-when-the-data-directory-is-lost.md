# A pause ends without a word if the data directories are lost

Open. Status.

**How it showed.** The replica moves on without a `resume`.

**Cause.** The pause is kept only in ZooKeeper.

**What was tried.** Nothing yet. The plan: keep it on the copies too.

**How to avoid it.** Pause again after such a loss.

**Test.** `pause_ends_when_the_data_directory_is_lost` in [it/known-issues](../../it/known-issues), expected to fail.
