# A transaction that has read a note holds up `destroy`

Open. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An ordinary role read `read_limit` and kept its transaction open. `destroy` waited for it, and said so. The slot and the triggers were gone by then, so the source came to no harm.

**Cause.** A sequence cannot be dropped while it is locked, and the notes [have to be readable](notes-made-an-owners-dump-fail.md).

**What was tried.** Nothing was built. The reader may be a `pg_dump`, which must not be ended, and `destroy` must not report success while something is left.

**How to avoid it.** Let that transaction end, or end it: `pg_locks` shows who has a lock on a sequence in `tidemark_..._notes`.

**Test.** `reader_of_a_note_holds_up_destroy` in `it/known-issues/restores.py`.
