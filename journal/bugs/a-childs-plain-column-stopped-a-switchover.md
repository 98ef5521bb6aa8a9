# A child's plain column under a generated one stopped a switchover behind the fence

Fixed. Stop.

**Found by.** `RandomSwitchoverTest`, seed 37 on 15.

**How it showed.** The command ended with 1 after writes had opened: `column "h" in child table must be a generated column`.

**Cause.** `ADD COLUMN` on a parent merges with a child's column of that name, whether or not either is generated. `INHERIT` does not allow that.

**Fix.** A planned promotion refuses before it stops the source, and names the two ways out. After a loss the inheritance is left out and listed, as before.

**Cost.** Such a family cannot have a planned promotion until it is changed. The refusal holds on every release, though the failure was seen only on 15.

**Test.** `NamesakesTest.soIsAChildsPlainColumnWithTheNameOfItsParentsGeneratedOne`.
