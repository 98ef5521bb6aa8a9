# The notes on the source made an ordinary role's `pg_dump` fail

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** `pg_dump` of the source by its owner ended with "permission denied for schema tidemark_...".

**Cause.** It reads every sequence, and the [notes](../../docs/operating/source.md#notes-on-the-source) were in Tidemark's private schema.

**Fix.** They have a schema of their own, which every role may read. The private one stays closed, since whoever may use it can lock the
signing secret. A reader of the notes keeps them from being dropped, so the drop has a lock timeout: `destroy` tries again, and a new sync
leaves the idle remains for later. Sequences of another owner are not taken for the notes.

**Cost.** One more schema on the source. `destroy` waits for a dump that has read the notes.

**Test.** `SigningSecretTest.theSecretSurvives...`, which dumps as an ordinary role, and `SourceNotesTest`.
