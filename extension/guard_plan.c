/*
 * guard_plan.c
 *	  Keeps a plan's partitions in step with the snapshot that runs it.
 *
 * Tidemark attaches and detaches partitions without waiting for readers. A plan lists the
 * partitions that it scans, and can be older than its snapshot: it is cached, or the statement
 * takes another snapshot to run it. It would then show a commit's other rows, but not those in
 * the new partition.
 *
 * So guarded_table has, for each parent, the last transaction that changed its members. A plan is
 * tagged with the one that the planner's snapshot saw, and runs only under a snapshot that sees
 * the same. The tag is true only if the planner's caches are as new as its snapshot, and a commit
 * becomes visible a moment before it sends its invalidations. So such a transaction publishes its
 * XID while it commits, and a planner that sees it waits for its lock, which it releases later.
 *
 * That makes answers right. To make refusals rare as well, a cached plan should be replaced before
 * it gets here. PostgreSQL looks for invalidations when it locks a plan's tables, but not if the
 * transaction has done so before for the same lock. We have it forget that for replicated parents.
 */
#include "postgres.h"

#include "access/parallel.h"
#include "access/xact.h"
#include "catalog/pg_class.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "optimizer/planner.h"
#include "storage/lmgr.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/plancache.h"
#include "utils/relcache.h"
#include "utils/resowner.h"
#include "utils/snapmgr.h"

#include "tidemark.h"

static planner_hook_type next_planner;
static ExecutorStart_hook_type next_start;

/* Where the current transaction has published its XID. */
static pg_atomic_uint32 *publication;

/* Whether the current transaction has planned for members that are no longer the newest. */
static bool has_outdated_plan;

/* In a parallel worker, that of the plan which the query's leader has sent. */
static const List *shipped_range_table;

/* The leader has judged that plan. A query that one of its functions begins here, it has not. */
bool
is_shipped(const List *range_table)
{
	return range_table == shipped_range_table;
}

/* For a transaction that has changed guarded_table, just before it commits. */
void
announce_commit(void)
{
	TransactionId xid = GetTopTransactionIdIfAny();

	for (int i = 0; publication == NULL && TransactionIdIsValid(xid); i++)
	{
		uint32 expected = InvalidTransactionId;

		if (i == MAX_COMMITTING)
		{
			CHECK_FOR_INTERRUPTS();
			pg_usleep(1000);
			i = 0;
		}
		if (pg_atomic_compare_exchange_u32(&server_state->committing[i], &expected, xid))
			publication = &server_state->committing[i];
	}
}

/* A transaction's locks are released after its invalidations have been sent. */
static void
withdraw_announcement(ResourceReleasePhase phase, bool is_commit, bool is_top_level, void *unused)
{
	if (publication != NULL && is_top_level && phase == RESOURCE_RELEASE_LOCKS)
	{
		pg_atomic_exchange_u32(publication, InvalidTransactionId);
		publication = NULL;
	}
}

/*
 * PostgreSQL keeps a transient plan for as long as xmin stays the same, which a long write
 * elsewhere makes it do. The next transaction would then be refused once.
 */
static void
forget_outdated_plans(XactEvent event, void *unused)
{
	if (has_outdated_plan &&
		(event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT || event == XACT_EVENT_PREPARE))
	{
		ResetPlanCache();
		has_outdated_plan = false;
	}
}

static void
catch_up_with_snapshot(void)
{
	for (int i = 0; i < MAX_COMMITTING; i++)
	{
		TransactionId xid = pg_atomic_read_u32(&server_state->committing[i]);

		if (TransactionIdIsValid(xid) && !TransactionIdIsCurrentTransactionId(xid) &&
			!XidInMVCCSnapshot(xid, GetActiveSnapshot()))
			XactLockTableWait(xid, NULL, NULL, XLTW_None);
	}
	pg_read_barrier();
	AcceptInvalidationMessages();
}

/* A tag is an item that no invalidation matches, since the IDs of caches are not negative. */
static int
tag_id(Oid parent)
{
	return -1 - (int) (parent & PG_INT32_MAX);
}

static TransactionId
tag_of(const PlannedStmt *plan, Oid parent)
{
	ListCell *each;

	foreach (each, plan->invalItems)
	{
		if (lfirst_node(PlanInvalItem, each)->cacheId == tag_id(parent))
			return lfirst_node(PlanInvalItem, each)->hashValue;
	}
	return InvalidTransactionId;
}

/* Whether the query names this relation. A parent's tag covers all its levels. */
static bool
is_named(const RangeTblEntry *entry)
{
	return entry->rtekind == RTE_RELATION && entry->relid >= FirstNormalObjectId &&
		   !IsAddedByPlanner(entry);
}

static bool
plans_are_guarded(void)
{
	return !is_exempt() && ActiveSnapshotSet() && database_has_guards();
}

/*
 * For when the members have changed since the snapshot. If that commit's invalidation arrived while
 * PostgreSQL was listing a table's partitions, it has cached the old list, and no further
 * invalidation is to come. Later plans would lack a partition, and yet get the new tag.
 */
static void
forget_partition_lists(const PlannedStmt *plan)
{
	ListCell *each;

	foreach (each, plan->rtable)
	{
		const RangeTblEntry *entry = lfirst(each);

		if (entry->rtekind == RTE_RELATION && entry->relkind == RELKIND_PARTITIONED_TABLE)
			RelationCacheInvalidateEntry(entry->relid);
	}
}

static void
tag_plan(PlannedStmt *plan, Oid relation)
{
	bool is_newest;
	TransactionId members = members_in_snapshot(relation, &is_newest);
	PlanInvalItem *tag;

	/* Such a plan is made again when the transaction's xmin has changed. */
	plan->transientPlan |= !is_newest;
	has_outdated_plan |= !is_newest;
	if (!is_newest)
		forget_partition_lists(plan);
	if (!TransactionIdIsValid(members))
		return;
	tag = makeNode(PlanInvalItem);
	tag->cacheId = tag_id(relation);
	tag->hashValue = members;
	plan->invalItems = lappend(plan->invalItems, tag);
}

static PlannedStmt *
plan_query(Query *query, const char *text, int options, ParamListInfo parameters)
{
	bool is_guarded_plan = plans_are_guarded();
	PlannedStmt *plan;
	ListCell *each;

	if (is_guarded_plan)
		catch_up_with_snapshot();
	plan =
		(next_planner != NULL ? next_planner : standard_planner)(query, text, options, parameters);
	foreach (each, plan->rtable)
	{
		if (is_guarded_plan && is_named(lfirst(each)))
			tag_plan(plan, lfirst_node(RangeTblEntry, each)->relid);
	}
	return plan;
}

/* The transaction holds this lock, so taking it once more only finds it. */
static void
look_for_invalidations_next_time(Oid relation)
{
	LOCKTAG tag;
	LOCALLOCK *lock;

	SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation);
	(void) LockAcquireExtended(&tag, AccessShareLock, false, false, true, &lock
#if PG_VERSION_NUM >= 180000
							   ,
							   false
#endif
	);
	lock->lockCleared = false;
}

static void
check_plan(const PlannedStmt *plan, const RangeTblEntry *entry)
{
	bool is_newest;
	TransactionId members = members_in_snapshot(entry->relid, &is_newest);

	/* The executor lists partitions too, to prune them. */
	if (!is_newest)
		forget_partition_lists(plan);
	if (members != tag_of(plan, entry->relid))
	{
		ResetPlanCache();
		ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				errmsg("the partitions of \"%s\" have changed since the query was planned",
					   get_rel_name(entry->relid)),
				errhint("Run the transaction again."));
	}
	if (TransactionIdIsValid(members))
		look_for_invalidations_next_time(entry->relid);
}

static void
start_executor(QueryDesc *query, int flags)
{
	ListCell *each;

	if (IsParallelWorker() && query->dest->mydest == DestTupleQueue)
		shipped_range_table = query->plannedstmt->rtable;
	(next_start != NULL ? next_start : standard_ExecutorStart)(query, flags);
	if (is_shipped(query->plannedstmt->rtable) || !plans_are_guarded())
		return;
	foreach (each, query->plannedstmt->rtable)
	{
		if (is_named(lfirst(each)))
			check_plan(query->plannedstmt, lfirst(each));
	}
}

void
install_plan_guard(void)
{
	next_planner = planner_hook;
	planner_hook = plan_query;
	next_start = ExecutorStart_hook;
	ExecutorStart_hook = start_executor;
	RegisterResourceReleaseCallback(withdraw_announcement, NULL);
	RegisterXactCallback(forget_outdated_plans, NULL);
}
