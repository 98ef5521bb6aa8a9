# A child's null cost a promoted parent its NOT NULL constraints

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** On a source of 15, a child had dropped a NOT NULL that it had inherited, and had a null there. A single server's promotion listed "NOT NULL on" every table above it as left out, for all their columns, and so an identity.
They then took nulls.

**Cause.** One statement set all of a table's NOT NULL constraints, and PostgreSQL passes them on to the children.

**Fix.** A column in which a descendant allows nulls gets a step of its own, with `ONLY`.

**Cost.** From 18 on, the NOT NULL of a primary key has to be inherited. There a child gets it back, and if it has a null, that one column is listed.

**Test.** `WhatIsLeftOutTest.aParentsNotNullDoesNotDependOnItsChildren`
