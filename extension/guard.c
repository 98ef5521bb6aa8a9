/*
 * guard.c
 *	  Refuses reads that could be wrong, and users' writes.
 *
 * The executor asks here at the start of every plan and of COPY, with all relations that it may
 * touch, so no plan can move or skip the guard. A replicated table can be read only if
 *
 * - Tidemark has vouched for the database since the server started, and the snapshot sees that. An
 *	 older disk may have come back, or the last commits may have been lost;
 * - the table is not closed; and
 * - the snapshot sees the table's last change that is not MVCC-safe. To an older one, a truncated
 *	 or swapped table would look empty or show its future. That can happen even in READ COMMITTED,
 *	 to a statement that has waited for the lock.
 *
 * A parent answers for its partitions and children, so that no refusal depends on which of them a
 * plan has pruned. Tidemark closes and marks it along with them where that matters.
 *
 * Hooks exist only while the library is preloaded. So the tables that hold rows have an access
 * method of their own, as a tripwire: it is the heap's, but cannot be opened otherwise.
 *
 * The tables' states are rows of guarded_table, which commit with the change that they describe.
 * The guard reads the newest committed ones, whatever the reader's snapshot is, and caches them.
 * PostgreSQL's invalidations would not do for that cache. They are sent after a commit has become
 * visible, and closing a table takes no lock that a reader would wait for. Instead a transaction
 * announces in shared memory that it is going to change a state, and until it has ended no session
 * caches anything.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "commands/defrem.h"
#include "commands/trigger.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/hsearch.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/xid8.h"

#include "tidemark.h"

#define TRIPWIRE "tidemark"
#define STATE_TABLE "guarded_table"

/* The columns of that table. */
enum
{
	STATE_RELATION = 1,
	STATE_CHANGED,
	STATE_CLOSED,
	STATE_HINT,
	STATE_ASKS,
	STATE_MEMBERS
};

/* The row whose "asks" holds for all tables. */
#define ALL_TABLES InvalidOid

/* PostgreSQL stops assigning XIDs before any snapshot can be this old. */
#define OLDER_THAN_ANY_SNAPSHOT ((uint64) PG_INT32_MAX - 1000000)

#define NOT_CACHEABLE 0

typedef struct Guard
{
	Oid relation;
	uint64 read_at; /* ServerState's guard_changes, or NOT_CACHEABLE. */
	bool refuses_changes;
	bool is_replicated;
	bool is_listed;
	bool is_closed;
	bool asks;
	FullTransactionId changed;
	FullTransactionId members;
} Guard;

typedef struct Closure
{
	const char *detail;
	const char *hint;
} Closure;

static ExecutorCheckPerms_hook_type next_check;
static HTAB *guards;

/* What the current transaction has to do at its end. */
static bool is_changing_guards;
static FullTransactionId pending_vouching;

/* ---------- Vouching ---------- */

/* The caller holds the spinlock. Returns the end of the list if the database is not in it. */
static int
find_vouching(Oid database)
{
	int i = 0;

	while (i < server_state->vouched && server_state->vouchings[i].database != database)
		i++;
	return i;
}

/* An earlier vouching stays, since snapshots that see only that one are right as well. */
static void
vouch_for_database(FullTransactionId xid)
{
	int i;

	SpinLockAcquire(&server_state->vouching_lock);
	i = find_vouching(MyDatabaseId);
	if (i == server_state->vouched && i < MAX_VOUCHED_DATABASES)
		server_state->vouchings[server_state->vouched++] = (Vouching){MyDatabaseId, xid};
	SpinLockRelease(&server_state->vouching_lock);
	pg_atomic_fetch_add_u64(&server_state->vouching_changes, 1);
}

void
unvouch_database(Oid database)
{
	int i;

	SpinLockAcquire(&server_state->vouching_lock);
	i = find_vouching(database);
	if (i < server_state->vouched)
		server_state->vouchings[i] = server_state->vouchings[--server_state->vouched];
	SpinLockRelease(&server_state->vouching_lock);
	pg_atomic_fetch_add_u64(&server_state->vouching_changes, 1);
}

static FullTransactionId
vouching_xid(void)
{
	static uint64 read_at;
	static FullTransactionId xid;
	uint64 changes = pg_atomic_read_u64(&server_state->vouching_changes);

	if (changes != read_at)
	{
		int i;

		SpinLockAcquire(&server_state->vouching_lock);
		i = find_vouching(MyDatabaseId);
		xid = i < server_state->vouched ? server_state->vouchings[i].xid : InvalidFullTransactionId;
		SpinLockRelease(&server_state->vouching_lock);
		read_at = changes;
	}
	return xid;
}

/* Whether the running statement sees this transaction, which has committed or is its own. */
static bool
snapshot_sees(FullTransactionId full)
{
	FullTransactionId next = ReadNextFullTransactionId();
	TransactionId xid = XidFromFullTransactionId(full);

	if (!ActiveSnapshotSet() || !FullTransactionIdPrecedes(full, next))
		return false;
	return U64FromFullTransactionId(next) - U64FromFullTransactionId(full) >
			   OLDER_THAN_ANY_SNAPSHOT ||
		   TransactionIdIsCurrentTransactionId(xid) || !XidInMVCCSnapshot(xid, GetActiveSnapshot());
}

static bool
is_vouched(void)
{
	FullTransactionId xid = vouching_xid();

	return FullTransactionIdIsValid(xid) && snapshot_sees(xid);
}

static void
require_vouched(void)
{
	if (!is_vouched())
		ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				errmsg("the replica is catching up"),
				errdetail("When this snapshot was taken, the server had not yet proved that it "
						  "holds all that was published."),
				errhint("Try again shortly. If this lasts, see \"tidemark status\"."));
}

/* ---------- The states of tables ---------- */

bool
database_has_guards(void)
{
	return OidIsValid(get_am_oid(TRIPWIRE, true));
}

static bool
has_tripwire(Oid relation)
{
	HeapTuple row = SearchSysCache1(RELOID, ObjectIdGetDatum(relation));
	Form_pg_class class;
	bool result;

	if (!HeapTupleIsValid(row))
		return false;
	class = (Form_pg_class) GETSTRUCT(row);
	result = OidIsValid(class->relam) && class->relam == get_am_oid(TRIPWIRE, true);
	ReleaseSysCache(row);
	return result;
}

static Relation
open_states(Oid oid)
{
	static const Oid types[] = {REGCLASSOID, XID8OID, TEXTOID, TEXTOID, BOOLOID, XID8OID};
	Relation states = table_open(oid, AccessShareLock);
	TupleDesc description = RelationGetDescr(states);
	bool fits = states->rd_rel->relkind == RELKIND_RELATION && description->natts >= STATE_MEMBERS;

	for (int i = 0; i < STATE_MEMBERS && fits; i++)
		fits = TupleDescAttr(description, i)->atttypid == types[i];
	if (!fits)
		ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				errmsg("%s.%s does not fit Tidemark's extension", OWN_SCHEMA, STATE_TABLE),
				errhint("Install the extension of the release that runs this replica."));
	list_free(RelationGetIndexList(states));
	return states;
}

static const char *
text_column(HeapTuple row, TupleDesc description, int column)
{
	bool is_null;
	Datum value = heap_getattr(row, column, description, &is_null);

	return is_null ? NULL : TextDatumGetCString(value);
}

static FullTransactionId
xid_column(HeapTuple row, TupleDesc description, int column)
{
	bool is_null;
	Datum value = heap_getattr(row, column, description, &is_null);

	return is_null ? InvalidFullTransactionId : DatumGetFullTransactionId(value);
}

static void
read_state(Oid states_oid, Snapshot snapshot, Guard *guard, Closure *closure)
{
	Relation states = open_states(states_oid);
	TupleDesc description = RelationGetDescr(states);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple row;

	/* Without a snapshot, the scan takes a new one. */
	ScanKeyInit(&key, STATE_RELATION, BTEqualStrategyNumber, F_OIDEQ,
				ObjectIdGetDatum(guard->relation));
	scan = systable_beginscan(states, states->rd_pkindex, OidIsValid(states->rd_pkindex), snapshot,
							  1, &key);
	if ((row = systable_getnext(scan)) != NULL)
	{
		bool is_null;

		guard->is_replicated = guard->is_listed = true;
		guard->changed = xid_column(row, description, STATE_CHANGED);
		guard->members = xid_column(row, description, STATE_MEMBERS);
		guard->asks = DatumGetBool(heap_getattr(row, STATE_ASKS, description, &is_null));
		closure->detail = text_column(row, description, STATE_CLOSED);
		closure->hint = text_column(row, description, STATE_HINT);
	}
	systable_endscan(scan);
	table_close(states, AccessShareLock);
}

static Guard
read_guard(Oid relation, Snapshot snapshot, Closure *closure)
{
	Guard guard = {.relation = relation};
	Oid states = get_relname_relid(STATE_TABLE, get_namespace_oid(OWN_SCHEMA, true));

	*closure = (Closure){NULL, NULL};
	if (OidIsValid(states) && relation != states)
		read_state(states, snapshot, &guard, closure);
	if (!guard.is_replicated && has_tripwire(relation))
	{
		guard.is_replicated = true;
		closure->detail = "Tidemark has not yet opened the table.";
	}
	guard.is_closed = closure->detail != NULL;
	guard.refuses_changes = guard.is_replicated || relation == states;
	return guard;
}

static void
forget_guard(Datum unused, Oid relation)
{
	HASH_SEQ_STATUS all;
	Guard *guard;

	if (OidIsValid(relation))
	{
		hash_search(guards, &relation, HASH_REMOVE, NULL);
		return;
	}
	hash_seq_init(&all, guards);
	while ((guard = hash_seq_search(&all)) != NULL)
		hash_search(guards, &guard->relation, HASH_REMOVE, NULL);
}

static Guard
get_guard(Oid relation)
{
	uint64 now = pg_atomic_read_u64(&server_state->guard_changes);
	Guard *cached;
	Guard guard;
	Closure closure;

	if (guards == NULL)
	{
		HASHCTL control = {.keysize = sizeof(Oid), .entrysize = sizeof(Guard)};

		guards = hash_create("Tidemark's guards", 256, &control, HASH_ELEM | HASH_BLOBS);
		CacheRegisterRelcacheCallback(forget_guard, (Datum) 0);
	}
	cached = hash_search(guards, &relation, HASH_FIND, NULL);
	if (cached != NULL && cached->read_at == now)
		return *cached;

	/* tidemark_guards_change() counts in the opposite order. */
	pg_read_barrier();
	if (pg_atomic_read_u32(&server_state->open_guard_changes) > 0)
		now = NOT_CACHEABLE;
	pg_read_barrier();
	guard = read_guard(relation, NULL, &closure);
	guard.read_at = now;
	*(Guard *) hash_search(guards, &relation, HASH_ENTER, NULL) = guard;
	return guard;
}

/* Whether users must leave this relation alone. Only for a database that has guards. */
bool
is_guarded(Oid relation)
{
	return relation >= FirstNormalObjectId && get_guard(relation).refuses_changes;
}

/* The last transaction that the active snapshot sees to have changed this table's members, if any.
 */
TransactionId
members_in_snapshot(Oid parent, bool *is_newest)
{
	Guard guard = get_guard(parent);
	Closure closure;

	*is_newest = !FullTransactionIdIsValid(guard.members) || snapshot_sees(guard.members);
	if (!*is_newest)
		guard = read_guard(parent, GetActiveSnapshot(), &closure);
	return XidFromFullTransactionId(guard.members);
}

void
refuse_change(Oid relation)
{
	ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
			errmsg("cannot change or lock the replicated table \"%s\"", get_rel_name(relation)),
			errdetail("Only Tidemark may change it, or anything that it is built on."),
			errhint("Make the change on the source."));
}

static void
refuse_closed(Oid relation)
{
	Closure closure;

	(void) read_guard(relation, NULL, &closure);
	ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
			errmsg("the replicated table \"%s\" is closed", get_rel_name(relation)),
			closure.detail != NULL ? errdetail_internal("%s", closure.detail) : 0,
			errhint("%s", closure.hint != NULL ? closure.hint : "See \"tidemark status\"."));
}

/* For what depends on the reader, such as row security, which Tidemark's SQL judges. */
static void
ask_admission(Oid relation, Oid role)
{
	static const Oid types[] = {REGCLASSOID, OIDOID};
	Oid function = GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("admit"),
								   PointerGetDatum(buildoidvector(types, lengthof(types))),
								   ObjectIdGetDatum(get_namespace_oid("tidemark", true)));
	FmgrInfo info;
	LOCAL_FCINFO(call, 2);

	if (!OidIsValid(function))
		ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				errmsg("cannot tell whether \"%s\" may be read", get_rel_name(relation)),
				errdetail("The function tidemark.admit is missing."));
	fmgr_info(function, &info);
	InitFunctionCallInfoData(*call, &info, 2, InvalidOid, NULL, NULL);
	call->args[0] = (NullableDatum){ObjectIdGetDatum(relation), false};
	call->args[1] = (NullableDatum){ObjectIdGetDatum(role), false};
	(void) FunctionCallInvoke(call);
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

		if (entry->relid < FirstNormalObjectId ||
			(entry->rtekind != RTE_RELATION && entry->rtekind != RTE_SUBQUERY))
			continue;
		guard = get_guard(entry->relid);
		if (guard.refuses_changes && entry->rellockmode > AccessShareLock)
			refuse_change(entry->relid);
		if (!guard.is_replicated)
			continue;
		if (!is_checked)
			require_vouched();
		is_checked = true;

		role = reading_role(entry, permissions);
		if (OidIsValid(role) || !names_replicated_table || !guard.is_listed)
			check_table(&guard);
		names_replicated_table |= OidIsValid(role);
		if (OidIsValid(role) && !is_shipped(range_table) && (guard.asks || all_tables_ask()))
			ask_admission(entry->relid, role);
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

/* At a commit this runs when the transaction has become visible, and must not fail. */
static void
transaction_ends(XactEvent event, void *unused)
{
	bool is_pending = is_changing_guards || FullTransactionIdIsValid(pending_vouching);

	if (event == XACT_EVENT_PRE_PREPARE && is_pending)
		ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				errmsg("cannot prepare a transaction that has changed Tidemark's guards"));
	if (event == XACT_EVENT_PRE_COMMIT && is_changing_guards)
		announce_commit();
	if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT)
		return;

	if (is_changing_guards)
		pg_atomic_fetch_sub_u32(&server_state->open_guard_changes, 1);
	if (event == XACT_EVENT_COMMIT && FullTransactionIdIsValid(pending_vouching))
		vouch_for_database(pending_vouching);
	is_changing_guards = false;
	pending_vouching = InvalidFullTransactionId;
}

void
install_read_guard(void)
{
	next_check = ExecutorCheckPerms_hook;
	ExecutorCheckPerms_hook = check_permissions;
	RegisterXactCallback(transaction_ends, NULL);
}

/* ---------- SQL functions ---------- */

/* It returns the heap's own routine, since heap_getnext() refuses a copy. */
PG_FUNCTION_INFO_V1(tidemark_tripwire);
Datum
tidemark_tripwire(PG_FUNCTION_ARGS)
{
	require_preloading();
	PG_RETURN_POINTER(GetHeapamTableAmRoutine());
}

/* The trigger before every statement that changes guarded_table. */
PG_FUNCTION_INFO_V1(tidemark_guards_change);
Datum
tidemark_guards_change(PG_FUNCTION_ARGS)
{
	require_preloading();
	if (!CALLED_AS_TRIGGER(fcinfo))
		elog(ERROR, "guards_change() was not called as a trigger");
	if (!is_changing_guards)
	{
		is_changing_guards = true;
		pg_atomic_fetch_add_u32(&server_state->open_guard_changes, 1);
		pg_atomic_fetch_add_u64(&server_state->guard_changes, 1);
	}
	return PointerGetDatum(NULL);
}

PG_FUNCTION_INFO_V1(tidemark_vouch);
Datum
tidemark_vouch(PG_FUNCTION_ARGS)
{
	require_writer("vouch()");
	if (IsSubTransaction())
		ereport(ERROR, errcode(ERRCODE_ACTIVE_SQL_TRANSACTION),
				errmsg("vouch() cannot run inside a savepoint"));
	if (server_state->vouched == MAX_VOUCHED_DATABASES && !FullTransactionIdIsValid(vouching_xid()))
		ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
				errmsg("a server cannot hold more than %d replicas", MAX_VOUCHED_DATABASES));
	pending_vouching = GetTopFullTransactionId();
	PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(tidemark_unvouch);
Datum
tidemark_unvouch(PG_FUNCTION_ARGS)
{
	require_writer("unvouch()");
	pending_vouching = InvalidFullTransactionId;
	unvouch_database(MyDatabaseId);
	PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(tidemark_is_vouched);
Datum
tidemark_is_vouched(PG_FUNCTION_ARGS)
{
	PG_RETURN_BOOL(server_state != NULL && is_vouched());
}

PG_FUNCTION_INFO_V1(tidemark_require_vouched);
Datum
tidemark_require_vouched(PG_FUNCTION_ARGS)
{
	require_preloading();
	require_vouched();
	PG_RETURN_BOOL(true);
}
