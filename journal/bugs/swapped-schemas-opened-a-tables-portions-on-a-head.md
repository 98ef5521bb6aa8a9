# The owner of two schemas on a head could read another table through its portions

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An ordinary role owned the schemas `a` and `b`, and could read `a.t` but not `b.t`. It swapped their names, and read the rows of `b.t`
in `tidemark_portions`. No schema change was needed.

**Cause.** A portion is granted to everyone, and checks the privilege on its table's view, which it found by name. Only that view's owner was checked.

**Fix.** A portion holds its table's schema by OID, and `tidemark.permitted` requires the view to be in it, and to be no placeholder.

**Cost.** A few more catalog look-ups for each portion that `fan_out` reads. The head's layout changed.

**Test.** `ReplicaUsersViewsTest.norDoTheyOpenAnotherTableOnAHead`
