# A promotion gave a superuser as owner to a view that a schema's owner had swapped in

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An ordinary role that owns the replica's database, and so schema `public`, dropped a superuser's view that the promotion
had just made, and put its own over `pg_authid` in its place. The promotion then made the superuser its owner.

**Cause.** A relation that the promotion had made was not looked at again. And a check after `ALTER ... OWNER` proves nothing, since the
owner is right by then.

**Fix.** Every step checks who holds each name that it uses, before and after its statement. A step that changes an owner also fails unless
it finds the same OIDs both times.

**Cost.** Two more catalog look-ups in most steps.

**Test.** `DuringConversionTest.aViewThatTheSchemasOwnerSwapsInGetsNoOtherOwner`
