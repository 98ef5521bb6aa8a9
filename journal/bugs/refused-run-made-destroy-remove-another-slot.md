# After a refused `run`, `destroy` removed another replicator's slot

Fixed. Harm to the source.

**Found by.** The review of the code at format 6.

**How it showed.** A `run` with another replicator's data directory was refused, but had rewritten `run.json`. `destroy` in that
directory then dropped the other's slot, and left its own.

**Cause.** Any replica with an installation passed for one that had moved, and `run.json` was written before the node found the
mismatch. `destroy` also took any installation that was made for the same address.

**Fix.** `run` compares the directory's recorded id and source before it writes anything. `destroy` goes by the id alone if one is
known, and refuses a `--slot` of another replicator unless given `--source`.

**Cost.** A replica cannot get a new address before its initial sync is complete.

**Test.** `MismatchTest.theFileOrTheDatabasesOfAnotherRun`
