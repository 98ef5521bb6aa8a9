# A restored machine forgets that its site had ceased to wait for closed tables

Open. Wrong answer.

**How it showed.** It takes four things together. A site that waits is set to `continue`, and shows a closed table. The data
directory and the replica both return to an image from before that. The setting is `wait` again. And a crash of the source has set
the slot back to before the image. The replica then opens just before the closing, below what readers have seen.

**Cause.** The record of since when the site has waited is on the disks that went back, and the slot no longer gives them away.

**What was tried.** Distrusting that record wherever the queues can go back would keep a waiting site of `run` closed after every
reboot, for the whole wait. A fix needs the record on the source, which has no place for it yet.

**How to avoid it.** After restoring such a machine, remove its data directory.

**Test.** `restored_machine_forgets_that_its_site_had_ceased_to_wait` in `it/known-issues/waiting.py`.
