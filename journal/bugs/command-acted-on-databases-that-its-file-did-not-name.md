# `promote --config test.toml` promoted production

Fixed. Harm to the source.

**Found by.** The review of the code at format 6.

**How it showed.** With two files in one folder, every command went by the `run.json` of the default data directory, whichever
file it was given. A cluster file that mixed one replicator's source, replica or directories with another's was not noticed
either.

**Cause.** The databases in the file of a `run` were dropped unread, and a data directory did not say whose it was.

**Fix.** A command refuses a file that names another source or other sites than `run.json`. The node that holds the state records
the replicator's id and source in its data directory, and `promote`, `pause`, `resume`, `resync`, `destroy`, `wait`, `run` and
`node` first compare the directories, the replica and the source (`SameReplicatorCheck`). They exit with 2 and name those that
disagree. `promote --source-lost` does not ask the source.

**Cost.** A new file in the data directory, `replicator.json`. These commands, and a node that starts, wait up to 6 s for a
replica that hangs, and commands 5 s for such a source. `destroy` no longer clears the directories if another server stands at the
source's address.

**Test.** `MismatchTest`
