/*
 * guard.c
 *	  Refuses reads that could be wrong, and users' writes.
 *
 * The executor asks here at the start of every plan and of COPY, with all relations that it may
 * touch, so no plan can move or skip the guard. A replicated table can be read only if
 *
 * - Tidemark has vouched for the database since the server started, and the snapshot sees that;
 * - the table is not closed; and
 * - the snapshot sees the table's last change that is not MVCC-safe. To an older one, a truncated
 *	 or swapped table would look empty or show its future. That can happen even in READ COMMITTED,
 *	 to a statement that has waited for the lock.
 *
 * A parent answers for its partitions and children, so that no refusal depends on which of them a
 * plan has pruned. Tidemark closes and marks it along with them where that matters.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_statistic.h"
#include "catalog/pg_statistic_ext_data.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "guard.h"

/* By this setting pg_dump forbids all views, and tidemark.admit() reads some of Tidemark's. */
#define RESTRICTED_KINDS "restrict_nonsystem_relation_kind"

static ExecutorCheckPerms_hook_type next_check;

void
refuse_change(Oid relation)
{
	ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
			errmsg("cannot change or lock the replicated table \"%s\"", get_rel_name(relation)),
			errdetail("Only Tidemark may change it, or anything that it is built on."),
			errhint("Make the change on the source."));
}

/* For what depends on the reader, such as its roles on the source, which Tidemark's SQL judges. */
static void
ask_admission(Oid relation, Oid role)
{
	static const Oid types[] = {REGCLASSOID, OIDOID};
	Oid function = GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("admit"),
								   PointerGetDatum(buildoidvector(types, lengthof(types))),
								   ObjectIdGetDatum(get_namespace_oid("tidemark", true)));
	FmgrInfo info;
	LOCAL_FCINFO(call, 2);
	const char *restricted = GetConfigOption(RESTRICTED_KINDS, true, false);
	int nest_level;

	if (!OidIsValid(function))
		ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				errmsg("cannot tell whether \"%s\" may be read", get_rel_name(relation)),
				errdetail("The function tidemark.admit is missing."));
	fmgr_info(function, &info);
	InitFunctionCallInfoData(*call, &info, 2, InvalidOid, NULL, NULL);
	call->args[0] = (NullableDatum){ObjectIdGetDatum(relation), false};
	call->args[1] = (NullableDatum){ObjectIdGetDatum(role), false};
	nest_level = NewGUCNestLevel();
	if (restricted != NULL && restricted[0] != '\0')
		(void) set_config_option(RESTRICTED_KINDS, "", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE,
								 true, 0, false);
	(void) FunctionCallInvoke(call);
	AtEOXact_GUC(true, nest_level);
}

/* The answer is kept, so it has to go by what is newest, as PostgreSQL's own privileges do. */
static void
ask_admission_once(const Guard *guard, Oid role)
{
	if (guard->admitted_role == role && guard->admitted_user == GetUserId())
		return;
	if (IsInParallelMode())
	{
		ask_admission(guard->relation, role);
		return;
	}
	PushActiveSnapshot(GetLatestSnapshot());
	ask_admission(guard->relation, role);
	PopActiveSnapshot();
	remember_admission(guard, role);
}

static bool
all_tables_ask(void)
{
	const char *cutoff = GetConfigOption("tidemark.as_of", true, false);

	return get_guard(ALL_TABLES).asks || (cutoff != NULL && cutoff[0] != '\0');
}

static void
check_table(const Guard *guard)
{
	if (guard->is_closed)
		refuse_closed(guard->relation);
	if (FullTransactionIdIsValid(guard->changed) && !snapshot_sees(guard->changed))
		ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				errmsg("the replicated table \"%s\" is newer than the snapshot",
					   get_rel_name(guard->relation)),
				errdetail("It was truncated, rewritten or reloaded after the snapshot was taken."),
				errhint("Run the transaction again."));
}

/* Whose privileges count, or InvalidOid for a partition or child that the planner has added. */
static Oid
reading_role(const RangeTblEntry *entry, List *permissions)
{
	Oid role;

	if (IsAddedByPlanner(entry))
		return InvalidOid;
#if PG_VERSION_NUM >= 160000
	role =
		list_nth_node(RTEPermissionInfo, permissions, (int) entry->perminfoindex - 1)->checkAsUser;
#else
	role = entry->checkAsUser;
#endif
	return OidIsValid(role) ? role : GetUserId();
}

/* pg_stats shows these values by privileges that an old disk may still have. */
static bool
holds_samples(Oid relation)
{
	return relation == StatisticRelationId || relation == StatisticExtDataRelationId;
}

/* The planner adds members after the tables that the query names. */
static void
check_relations(List *range_table, List *permissions)
{
	bool names_replicated_table = false;
	bool is_checked = false;
	ListCell *each;

	foreach (each, range_table)
	{
		const RangeTblEntry *entry = lfirst(each);
		Guard guard;
		Oid role;

		if (holds_samples(entry->relid) && !superuser())
			require_vouched();
		if (entry->relid < FirstNormalObjectId ||
			(entry->rtekind != RTE_RELATION && entry->rtekind != RTE_SUBQUERY))
			continue;
		guard = get_guard(entry->relid);
		if (guard.refuses_changes && entry->rellockmode > AccessShareLock)
			refuse_change(entry->relid);
		if (!guard.is_replicated)
		{
			require_vouched_for(RelationRelationId, entry->relid);
			continue;
		}
		if (!is_checked)
			require_vouched();
		is_checked = true;

		role = reading_role(entry, permissions);
		if (OidIsValid(role) || !names_replicated_table || !guard.is_listed)
			check_table(&guard);
		names_replicated_table |= OidIsValid(role);
		if (!OidIsValid(role) || is_shipped(range_table))
			continue;
		if (all_tables_ask())
			ask_admission(entry->relid, role);
		else if (guard.asks)
			ask_admission_once(&guard, role);
	}
}

#if PG_VERSION_NUM >= 160000
static bool
check_permissions(List *range_table, List *permissions, bool report)
{
	if (!is_exempt() && database_has_guards())
		check_relations(range_table, permissions);
	return next_check == NULL || next_check(range_table, permissions, report);
}
#else
static bool
check_permissions(List *range_table, bool report)
{
	if (!is_exempt() && database_has_guards())
		check_relations(range_table, NIL);
	return next_check == NULL || next_check(range_table, report);
}
#endif

void
install_guards(void)
{
	next_check = ExecutorCheckPerms_hook;
	ExecutorCheckPerms_hook = check_permissions;
	install_vouching();
	install_table_states();
	install_cache_guard();
	install_plan_guard();
	install_uniqueness_guard();
	install_name_guard();
	install_routine_guard();
	install_ddl_guard();
	install_sequence_guard();
	install_own_rights();
}
