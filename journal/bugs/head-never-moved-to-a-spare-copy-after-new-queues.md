# After new queues, the head never moved to a spare copy

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** The data directories were removed, and the spare copy was built again. The status said `following`, but when the first
copy was lost, every read failed.

**Cause.** New queues start the heads' epochs again. The rebuilt copy kept its old, higher fence, which no gate lowers.

**Fix.** `Installation.beginSync` sets the fence to 0, as it is in an empty database.

**Cost.** None.

**Test.** `ReadersOfARebuildTest.aCopyThatIsFilledAgainForgetsItsFence`
