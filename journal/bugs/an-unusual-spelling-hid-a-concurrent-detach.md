# An unusual spelling hid a concurrent detach

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** After `DETACH PARTITION ... CONCURRENTLY` written with `TABLE"p"`, `U&"p"` or a nested comment, the parent
showed the detached rows until the next comparison.

**Cause.** The command's first commit fires no trigger, so the parent is closed by the text. What the pattern did not understand
closed nothing, and so did any error.

**Fix.** `before-detach.sql` looks only for the three keywords, which have one spelling. If the whole text is of a plain form it
closes the tables of that name, and otherwise all of the user's partitioned tables. It swallows no error.

For a plain form it first takes the lock that the command will, since the name may pass to another table meanwhile.

**Cost.** An unusual spelling makes those parents raise 40001 for a moment. They open again without a copy.

**Test.** `TriggerReportsTest.aConcurrentDetachClosesTheParentHoweverItIsSpelled`; `aPlainConcurrentDetachClosesNoOtherParent`
guards the usual case.
