# Two captures at once could lower a note on the source

Fixed. Stop.

**Found by.** A tester of the fixes that keep notes on the source.

**How it showed.** Two sessions raised one note side by side, and within a few hundred calls it fell. A capture that has been replaced, and does not know it yet, is such a session.
By reading, its successor would then take the source for a restored one ("has noted no reading beyond"), and with `commit_limit` for good if no other commit came first.

**Cause.** `raise_note` read the sequence and then set it, with no lock between the two.

**Fix.** It locks a view without columns, `note_lock`, in Tidemark's private schema. The lock is taken in a subtransaction that is rolled back, which does not undo `setval`. So nobody waits for
another's flush, or for a client that hangs. If someone has dropped the view, notes are raised as before.

**Cost.** One more object on the source.

**Test.** `SourceNotesTest.aLowerValueNeverOverwritesAHigherOne`.
