# A restored source whose clock is early can commit below the consistent LSN

Open. Wrong answer.

**How it showed.** The data directory is lost, and the source is restored from an image that lacks only WAL without commits. A new commit
below the consistent LSN has a time no later than the last that the replica knows. It is applied, and shows channel by channel.

By reading, two more restores go unnoticed when the data directory is lost. New commits below the snapshot of a rebuilt copy are
skipped. And if the slot is made again or advanced by hand, the only replica is taken for an old one, and all tables are copied again.

**Cause.** [The check](restored-source-committed-below-the-consistent-lsn.md) goes by commit times, and reads only from the slot on.

**What was tried.** Nothing yet. The plan: refuse any commit with changes for a channel that has resolved its LSN without applying it.

**How to avoid it.** After any restore of the source, run `tidemark verify` or `resync --all`. Leave Tidemark's slot alone.

**Test.** `restored_source_with_an_early_clock_commits_below_the_consistent_lsn` in [it/known-issues](../../it/known-issues), expected to fail.
