# A user's default privileges opened a superuser's view in a promotion

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A superuser's view on the source called an ordinary role's function. That role had run `ALTER DEFAULT PRIVILEGES` on the
replica, and could read the view after the promotion.

**Cause.** Such an object is created as the role whose code it uses, and handed to its owner afterwards. It kept the grants that it was born
with.

**Fix.** `run_as` revokes them on every relation and function that its statement has made. The promotion's own functions now also pin their
`search_path`, and a refresh puts it back before the step goes on.

**Cost.** None.

**Test.** `NamesakesTest.whatIsMadeAsAnotherRoleGetsNoneOfItsDefaultPrivileges`
