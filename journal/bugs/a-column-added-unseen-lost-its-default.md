# A column that was added unseen lost its default

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** A column with a default was added with event triggers off, and other DDL on that table came before the next
comparison. The replica's old rows had NULL for good.

**Cause.** The trigger sent `attmissingval` only for its own transaction's columns, but any new column was accepted.

**Fix.** It sends that value for every column.

**Cost.** Descriptions are longer by those values.

**Test.** `TriggerReportsTest.aColumnThatWasAddedUnseenComesWithItsDefault`.
