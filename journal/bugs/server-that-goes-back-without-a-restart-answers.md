# A machine that goes back without a restart answers with an old state

Open. Wrong answer.

**Found by.** The review of the code at the start of this round.

**How it showed.** A single server's address passed to a second machine, which was fed, and then back to the first, which had run all the while. It
answered at its old LSN. A virtual machine that returns to a snapshot with its memory does the same.

**Cause.** Nothing inside the server says that readers have seen more elsewhere.

**What was tried.** Whatever leaves a trace on the server now closes it: [a restore or a clone](restored-database-answered-with-an-old-state.md), and
[a rename](database-that-got-its-name-back-answered-with-an-old-state.md). A gate that has seen more closes it as soon as it connects.

**Why no fix is possible.** Take two runs. In one, Tidemark stops at some LSN and the server runs on: it must answer, since a replica has to outlive its source
and its nodes. In the other, the machine is set aside at that same moment, readers see more elsewhere, Tidemark stops, and the machine returns. Its disk, memory
and clock are the same in both, and no node runs that could tell it. So it answers in both or in neither. A lease would choose neither, and would still
not help a snapshot, whose clock goes back with it.

**How to avoid it.** Restart PostgreSQL before readers reach a machine that was set aside, or run `DELETE FROM tidemark.serving` on it.

**Test.** `machine_that_gets_its_address_back_answers_with_less` in [it/known-issues](../../it/known-issues), expected to fail.
