# A table with a virtual column stays closed if a user's operator class tells apart equal values of its key

Open. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The replica identity was an index on a `numeric` column, with an operator class that tells `1.0` from `1.00`. The table closed with a duplicate key,
and so did each resync. Other tables went on.

**Cause.** Beside a virtual column or a column list, such an index [has to serve as the key](key-with-its-own-equality-beside-a-virtual-column.md), and the replica does not have the class.

**What was tried.** Strings are now compared by their bytes. Other types have no such form that an index may use: their text depends on settings, and on names that can change.

**How to avoid it.** Give the table a primary key, and make that its replica identity.

**Test.** `users_operator_class_tells_numbers_apart` in `it/known-issues/values.py`.
