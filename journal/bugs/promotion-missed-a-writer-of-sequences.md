# A planned promotion did not notice a writer that touched only sequences, or tables that are not replicated

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A superuser kept taking values of a sequence on the stopped source, or inserting into an unlogged table. The
promotion finished, so both databases were in use, and the promoted one would give the same values again.

**Cause.** The watch before the fence only looked for commits that reach the replica.

**Fix.** It also reads the sequences again, and compares the server's counts of written rows for all tables. The counts come late,
so they show a steady writer, but may miss a single write. [A superuser can write later anyway](superuser-can-write-on-the-old-source.md).

**Cost.** One more reading of the sequences while writes are stopped.

**Test.** `StoppedSourceTest.soDoesOneOfWhatIsNotReplicated`
