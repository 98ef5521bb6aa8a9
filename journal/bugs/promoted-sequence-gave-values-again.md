# A promoted sequence gave values that had been given before

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** A sequence that Tidemark's role could not read gave 1,002 after 50,000, in a planned promotion and without a word. After
a loss, one that also filled a second table gave values that rows had.

**Cause.** The highest value in the sequence's own columns counted as a proof. A reading also claimed the present LSN for a locked sequence,
whose value it took from the reading before.

**Fix.** The rows prove nothing now: a sequence always passes all that the WAL since the reading could account for, and one that was never
read is always named. A reading with a locked sequence keeps the earlier LSN. A planned promotion refuses, before it stops the source, if it
cannot read a sequence.

**Cost.** Larger gaps after a loss: about one value for every three bytes of WAL since the last reading, up to a tenth of the remaining
range.

**Test.** `SequencesTest`, `SequenceMoveTest.itsOwnRowsDoNotProveThatNothingElseTookValues`
