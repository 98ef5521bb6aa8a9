# `verify` did not see what an `xml` value had lost, and a sync lost it needlessly

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** Every `xml` value on the replica lacked its declaration, and `verify` said "No difference". Neither `check` nor the documents mentioned it.

**Cause.** The sync and `verify` took a value as it prints, and `xml_out` drops the declaration and a leading newline.

**Fix.** `verify` compares columns of `xml` and `xml[]` by their stored text, and lists other columns that hold `xml`, `tsquery` or `seg` under "Not checked in full". `check` warns of them all.
A sync of a table with a key copies the stored text. [The stream cannot](xml-loses-its-declaration.md).

**Cost.** `verify` exits with 1 for as long as such a value differs, which on a head is for good.

**Test.** `LossyValuesTest`
