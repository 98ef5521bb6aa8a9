# After a promotion, a former view let readers past row security

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** A replicated view that a user's view depended on stayed as `tidemark.former_view_N`. Its readers saw all rows of the
table through it, and could update them if they had `ALL` on the view.

**Cause.** `replace_view` kept it as a plain updatable view of Tidemark's role, with its grants.

**Fix.** It is now a `security_invoker` view, so the table's own grants and policies decide.

**Cost.** Whoever reads a user's view that was built on a replicated one needs `SELECT` on the table too, or the view has to be created
again.

**Test.** `NamesakesTest.aFormerViewObeysTheTablesRowSecurityAndGrants`
