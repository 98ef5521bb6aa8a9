/*
 * vouching.c
 *	  Remembers which databases have proved, since the server started, that they are current.
 *
 * An older disk may have come back, or the last commits may have been lost. So the proof is kept
 * in shared memory, which every restart clears, as the XID of the transaction that gave it.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/namespace.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"

#include "guard.h"

/* PostgreSQL stops assigning XIDs before any snapshot can be this old. */
#define OLDER_THAN_ANY_SNAPSHOT ((uint64) PG_INT32_MAX - 1000000)

/* It takes effect when the current transaction commits. */
static FullTransactionId pending_vouching;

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
bool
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

bool
is_vouched(void)
{
	FullTransactionId xid = vouching_xid();

	return FullTransactionIdIsValid(xid) && snapshot_sees(xid);
}

/* Whatever the snapshot sees, if there is one. */
bool
is_vouched_now(void)
{
	return FullTransactionIdIsValid(vouching_xid());
}

void
require_vouched(void)
{
	if (is_vouched())
		return;
	if (OidIsValid(get_relname_relid("retired_site", get_namespace_oid(OWN_SCHEMA, true))))
		ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				errmsg("this site has been retired"), errhint("Connect to another site."));
	ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE), errmsg("the replica is catching up"),
			errdetail("When this snapshot was taken, the server had not yet proved that it "
					  "holds all that was published."),
			errhint("Try again shortly. If this lasts, see \"tidemark status\"."));
}

/* At a commit this runs when the transaction has become visible, and must not fail. */
static void
finish_vouching(XactEvent event, void *unused)
{
	if (!FullTransactionIdIsValid(pending_vouching))
		return;
	if (event == XACT_EVENT_PRE_PREPARE)
		refuse_preparing();
	if (event == XACT_EVENT_COMMIT)
		vouch_for_database(pending_vouching);
	if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT)
		pending_vouching = InvalidFullTransactionId;
}

void
install_vouching(void)
{
	RegisterXactCallback(finish_vouching, NULL);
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
