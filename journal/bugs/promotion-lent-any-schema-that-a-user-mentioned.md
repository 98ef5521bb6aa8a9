# A promotion lent a user's code any schema that the user mentioned

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role put the literal `'vault.'` into a unique index of its own table. While the promotion built that index, the index's
function called a `SECURITY DEFINER` function in schema `vault`, which the role may not use.

**Cause.** A step lends `USAGE` on each schema that its text mentions, since a superuser may have made the object for its owner. The owner
can write any text.

**Fix.** A mentioned schema is lent only if that opens nothing: it must hold no other role's relation, `SECURITY DEFINER` function or
function in an untrusted language that the role has a privilege on. What belongs to an extension does not count. The object's own schema is
lent as before.

**Cost.** An object that does need such a schema, which its owner may not use, is listed with `permission denied for schema`. Grant `USAGE`
and promote again.

**Test.** `DuringConversionTest.mentioningASchemaDoesNotOpenIt`
