# A clone with its data directory passes for the original

Open. Stop.

**Found by.** A tester of the operator's tools.

**How it shows.** A Tidemark that is started on a copy of the data directory takes the original's slot, whichever replica it is given. So does one whose restored replica has the original's very address, as in a cloned network. The original then needs `resync --all`; no row is lost or wrong.
While Tidemark is stopped, `promote --replica` on a restored head promotes the original's shards, which it lists before it asks.

**Cause.** With the data directory it looks like the original after its replica has moved, or after a restore of both, and those have to go on by themselves.

**What was tried.** [A restored replica alone](a-clone-can-still-pass-for-the-original.md) is now refused. To refuse every change of address would still leave the clone of a whole network, and capture has to start while the replica does not answer.

**How to avoid it.** Keep test machines from reaching the source and the original's shards.

**Test.** `a_clone_with_its_data_directory_passes_for_the_original` in `it/known-issues`.
