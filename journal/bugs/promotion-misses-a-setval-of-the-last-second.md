# A promotion misses a `setval` of the source's last second

Open. Wrong answer.

**How it showed.** A sequence is set far ahead, and the source is lost before the next reading. The promoted sequence goes on from below
that value, and in time gives values again that the source gave.

**Cause.** Logical decoding has no changes of sequences, so they are read once a second. The margin covers all that `nextval` can have taken
since, but a `setval` can go anywhere.

**What was tried.** The sequence is moved past the values in the columns that name it, where those are quick to search. For other uses the
replica has nothing to go by.

**How to avoid it.** After `--source-lost`, repeat any `setval` of the last seconds.

**Test.** `promotion_misses_a_setval_of_the_last_second` in `it/known-issues`.
