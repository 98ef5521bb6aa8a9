# Invoice numbers repeated after a failover

Fixed. Wrong answer.

**Found by.** A model that tried the product as a bank's administrator would.

**How it showed.** Tidemark's role had the least privileges, and a sequence was made after `tidemark grants`. The application drew its numbers itself, so no column named it. After `promote --source-lost`,
the highest invoice was 50,000 and the next number 1,002. Beforehand, `check` and the status said that all was in order.

**Cause.** The role could not read the sequence. The promotion guessed from its start, and only said so in its report.

**Fix.** A sequence whose position is not known is put at its end, so that `nextval` fails until an operator sets it. `check` and the status name such sequences beforehand, with the grant.

**Cost.** After a disaster, inserts that need such a sequence fail until it is set, also where a guess from its column would have been right.

**Test.** `SequencesTest.oneThatCannotBeReadIsWarnedOfAndRefusesNextvalUntilItIsSet`
