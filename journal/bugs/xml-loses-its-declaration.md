# An `xml` value lost its declaration

Fixed. Lost data.

**Found by.** A tester of clients.

**How it showed.** A message that begins with `<?xml version="1.0" encoding="UTF-8"?>` lacks that on the replica, also after a promotion. `doc::text`, `xmlserialize` and a hash of either differ.
A value that begins with newlines loses one, and another through a head. Likewise a `tsquery` loses the grouping of `a & (b & c)`, and so is no longer equal to that, and a `seg` its digits after the sixth.
The same holds for any extension's type that prints less than it stores, and `check` knows only `seg`: PostGIS's `box2d` keeps about 15 digits.

**Cause.** Values travel as their output functions print them, and these print less than is stored.

**What was tried.** [The sync now copies the stored text](verify-did-not-see-what-xml-had-lost.md) of `xml` and `xml[]`, `verify` compares it, and `check` warns. The rest is left:
- **The stream.** `pgoutput` calls the type's output or send function. For `<a/>` with and without that declaration it gives the same bytes, as text and in binary, so nothing after it can tell them apart.
  An update sends the value again unless it is stored out of line. Reading the row from the source instead could find a later version, or none. Only the physical decoder has the bytes, and it supplies no rows.
- **Tables without a key** are synced as they print. A later change names its row by the printed values, so the copy has to hold those.
- **Heads, key updates and rebuilds from another copy** print the value once more. A shard's view could give `text`, but a head sends `xpath()` and the like to the shards, where they need `xml`.

Closing every table with `xml` would end the loss, and all support for values that are right.

**Fix.** [Such a type is refused](../accepting-differences.md): its table is unsupported until the operator accepts the type. So is any base type of an extension
that is not on a list of exact ones. With the entry, all of the above still holds.

**Cost.** An installation with such a column needs one line in its file before it is upgraded.

**Test.** `AcceptTest.aTableWithAnInexactTypeRefusesReadersUntilThatTypeIsAccepted`, `LossyValuesTest`. A partitioned table was at first not judged itself. It then
counted as whole, and its first partition made every site wait: `AcceptTest.aNewPartitionedOneHoldsNoSiteWhateverIsDoneToIt`.
