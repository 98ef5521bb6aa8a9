# A head's old snapshot of a shard outlived the shard's rebuild

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading, and then on a shard alone: a snapshot from before a rebuild still had its old LSN. A copy that is built from its peer
has views that admit that LSN, so the head's reader would find the new tables empty.

**Cause.** [Truncating `tidemark.serving`](old-snapshot-saw-empty-tables-after-a-rebuild.md) does nothing on a shard, whose guard does not read it. That
left the termination of sessions named `tidemark reader`, and any reader can rename its own with `postgres_fdw.application_name`.

**Fix.** On a shard, `Installation.beginSync` truncates `tidemark.consistent`. An old snapshot then has no LSN, and the guard refuses it.

**Cost.** None.

**Test.** `ReadersOfARebuildTest.anOldSnapshotOfAShardHasNoLsnToServe`
