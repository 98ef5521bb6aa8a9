# `pg_upgrade` refuses every copy and head

Open. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** Its check fails with "Your installation contains one of the reg* data types", and names `tidemark_data.view_schema.schema`. Nothing is changed, and the old server goes on.

**Cause.** That column is a `regnamespace`, and `pg_upgrade` does not keep the OIDs of schemas.

**What was tried.** Nothing was built. As an `oid` the column would pass, and name the wrong schemas afterwards. A server also has functions that were made for its release, and nothing tests those after an upgrade in place. So the refusal is kept.

**How to avoid it.** Put an empty database of the new release in the place of one copy, head or site at a time. Do not drop the column.

**Test.** `pg_upgrade_of_the_replica` in `it/known-issues/commands.py`
