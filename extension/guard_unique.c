/*
 * guard_unique.c
 *	  Keeps plans from counting on uniqueness that nothing here checks.
 *
 * A batch checks only the key. Another index is unique on the source's word, and the source can
 * cease to enforce it before any event trigger fires: DROP INDEX CONCURRENTLY does so in a
 * transaction of its own. A plan that drops a join, or stops at its first match, would then lose
 * rows. So the planner takes such an index for a deferrable one, which only guides its estimates.
 *
 * A primary key that is not the replica identity cannot be dropped that way, and capture notices
 * its loss at the very commit.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/pg_index.h"
#include "optimizer/plancat.h"
#include "utils/syscache.h"

#include "guard.h"

static get_relation_info_hook_type next_info;

static bool
is_key(Oid index)
{
	HeapTuple row = SearchSysCache1(INDEXRELID, ObjectIdGetDatum(index));
	bool result;

	if (!HeapTupleIsValid(row))
		return false;
	result = ((Form_pg_index) GETSTRUCT(row))->indisprimary ||
			 ((Form_pg_index) GETSTRUCT(row))->indisreplident;
	ReleaseSysCache(row);
	return result;
}

static void
distrust_uniqueness(PlannerInfo *root, Oid relation, bool is_parent, RelOptInfo *info)
{
	ListCell *each;

	if (next_info != NULL)
		next_info(root, relation, is_parent, info);
	if (relation < FirstNormalObjectId || is_exempt() || !database_has_guards())
		return;
	foreach (each, info->indexlist)
	{
		IndexOptInfo *index = lfirst(each);

		if (index->unique && !is_key(index->indexoid) && is_guarded(relation))
			index->immediate = false;
	}
}

void
install_uniqueness_guard(void)
{
	next_info = get_relation_info_hook;
	get_relation_info_hook = distrust_uniqueness;
}
