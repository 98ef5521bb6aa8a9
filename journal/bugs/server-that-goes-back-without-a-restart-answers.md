# A machine that goes back without a restart answers with an old state

Unavoidable. Wrong answer.

**Found by.** A review of the code.

**How it shows.** A single server's address passed to a second machine, which was fed, and then back to the first, which had run all the while. It
answered at its old LSN. A virtual machine that returns to a snapshot with its memory does the same. That lasts until a gate that has seen more connects.

**Cause.** Nothing inside the server says that readers have seen more elsewhere.

**What is covered.** Whatever leaves a trace on the server closes it: a restart, [a restore or a clone](restored-database-answered-with-an-old-state.md), and
[a rename](database-that-got-its-name-back-answered-with-an-old-state.md).

**Proof.** A replica has to answer when the source and all of Tidemark's nodes are lost, since that is what it is for. Take two runs. In the first, everything else is cut off from the server at some moment, and it runs on. It must answer, at its LSN.
In the second, it is cut off at that same moment, another machine takes its place, readers see more there, and then the readers are led back to it. In both it has received the same packets, so its disk, memory
and clock are the same. It answers in both or in neither.

A lease would choose neither, and so close a recovery site whenever it is needed. And it would not help against a snapshot: take one while the server answers, and revert to it later. The server is then in a state in which it answered, clock and lease included.
To ask a node before every answer would again close the site without its nodes. A physical standby answers in the same way in both cases.

Only a reader knows what it has seen. It can compare `tidemark.consistent_lsn()` with its last LSN, in the transaction that reads.

**Checked.** Tried against it: asking the source or the other copies fails like asking a node, since the first run has lost them too. The machine that takes over cannot close the first, which it does not reach.
A jump of the clock is no trace, since a machine that was only paused has one too, and must answer. The premise, an answer without any node, is also what lets a replica answer during an upgrade.

**How to avoid it.** Restart PostgreSQL before readers reach a machine that was set aside, or run `DELETE FROM tidemark.serving` on it.

**Test.** `machine_that_gets_its_address_back_answers_with_less` in [it/known-issues](../../it/known-issues), expected to fail.
