# A promotion made a table's grants without its row security

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** A user of the source made a schema `tidemark_step`. Every step that runs as an owner then failed, row security among
them, and the grants were made all the same.

**Cause.** Steps were independent of each other, and `run_as` needed a fixed name.

**Fix.** A grant needs the row security, triggers, rules and revocations of its object, and of the partitioned tables above it. `run_as` and
`check_bound` use random names. Source schemas with a name that Tidemark uses on the replica are listed, and not made.

**Cost.** If a trigger or a rule is left out, so are the grants on its table, until the cause is removed and `promote` is run again.

**Test.** `NamesakesTest.noGrantComesWithoutItsProtection`
