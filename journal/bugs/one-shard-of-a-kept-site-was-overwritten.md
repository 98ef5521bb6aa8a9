# One shard of a kept site was overwritten, and a promotion mixed two histories

Fixed. Wrong answer.

**Found by.** A tester of the fix for [second-site-was-overwritten-from-a-restored-one](second-site-was-overwritten-from-a-restored-one.md).

**How it showed.** The source and the first site were restored while a second site with two shards was away. Only its shard 0 had commits that the source had lost, and was left as it was.
Shard 1 was rebuilt from the new history. `promote --source-lost` then succeeded, with half of each transfer between the shards.

**Cause.** Each copy was judged alone. The promotion compared only LSNs, which mean other commits after a restore.

**Fix.** Before a whole copy that has missed an admission is fed or emptied, `KeptSiteCheck` asks the site's other shards. The copy is left as it is if one of them has only copies with lost commits, or none that answers.
A promotion refuses if one shard holds WAL that is lost according to another shard's admissions.

**What it does not cover.** If a spare copy of that shard has lost nothing, the site follows the source, and only the rows of the copy with the lost commits are kept.
The promotion does not seek other copies by itself. It knows the admissions of the first copy and of copies that were rebuilt, but not of one that has only been fed.

**Cost.** After a restart of the source, a copy that has taken no frame since is not rebuilt, nor does its apply start again, while no copy of another shard of its site answers. A copy that is frozen delays that start until its connection times out.

**Test.** `RestoredShardedSiteTest`, `AdmissionsTest`. They reach the check before a rebuild, but not the same check before apply.
