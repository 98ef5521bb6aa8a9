# After a lost source, a promoted parent lacked the rows of a new child

Fixed. Wrong answer.

**Found by.** A developer, while fixing [the defaults of new partitions](promotion-misses-a-view-and-a-default-after-unread-ddl.md).

**How it showed.** A table was created with `INHERITS`, or was given another parent, and the source was lost before the definitions were read again. A query on the promoted parent answered without the child's rows. The report only said that the child differed from the reading.

**Cause.** The catalog could take a parent away from a child, but only the definitions could give it one.

**Fix.** A child has the catalog's parents. It gets their checks, so the steps on it run with the rights of their owners, as a partition's do.
From 18 on, the parent's primary key needs NOT NULL in the children, so that is set at once, also in a child without that key.

**Cost.** Unless the definitions are proven, such a child is scanned before its family opens.

**Test.** `LastRevokeTest.childrenThatWereNotReadInheritToo`
