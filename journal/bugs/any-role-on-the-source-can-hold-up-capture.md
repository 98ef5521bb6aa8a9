# Any role on the source could hold up capture

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** No table moved, while other writers on the source went on.
A role kept a read of [the note](../../docs/operating/source.md#notes-on-the-source) `read_limit` open, and ran `CREATE RULE` on it in a second session.

**Cause.** `CREATE RULE` asks for its lock before it checks the owner, and capture's `setval` queues behind it. The notes [have to be readable](notes-made-an-owners-dump-fail.md).

**Fix.** After a wait of 250 ms, `raise_note` cancels the statements that queue for a stronger lock on that note. An ordinary role's would fail anyway. A lock that has been granted is [still waited for](a-locked-note-held-up-index-builds.md).

**Cost.** A superuser's DDL on a note is cancelled too, if it waits behind a reader. Each new attempt of a role still delays capture by 250 ms. An installer that may not cancel the statement waits as before.

**Test.** `SourceNotesTest.aStatementThatQueuesForANoteBehindAReaderIsCancelled`.
