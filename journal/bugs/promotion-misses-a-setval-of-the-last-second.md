# A promotion missed a `setval` of the source's last second

Fixed. Wrong answer.

**Found by.** A review of the design.

**How it showed.** A sequence was set far ahead, a row took that value, and the source was lost before the next reading. The promoted sequence went on from below
the value, and in time gave it again. `setval(..., false)` on another role's uncalled sequence was missed for good.

**Cause.** Logical decoding has no changes of sequences, so they were read once a second. The margin covers all that `nextval` can have taken
since, but a `setval` can go anywhere.

**Fix.** The look that each commit already waits for reads the sequences too. One that has moved further than the margin covers, or cannot be read, [gets a mark in the stream](../sequences.md) ahead of the commit.
An uncalled sequence is read exactly from PostgreSQL 18 on. Before that, it is moved past all rows of its columns, or refuses `nextval` if it has none.

**Cost.** About 1.2 ms in each look for a thousand sequences, and no round trip up to that number. A barrier for each leap. The margin is 90,000 steps larger.

**Test.** `SequencesTest.whatIsSetJustBeforeTheSourceIsLostIsNotGivenAgain`, `SequenceLeapsTest`
