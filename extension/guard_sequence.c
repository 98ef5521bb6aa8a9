/*
 * guard_sequence.c
 *	  Refuses nextval() and setval() on the source's sequences, as a standby does.
 *
 * PostgreSQL's hook for calls is not told the arguments, and users' own sequences must still work.
 * So before a query is planned, each call is given to a function of the same name in Tidemark's
 * schema, which looks at the sequence first. The hook then refuses any call that has not gone that
 * way, but for the defaults of a user's own table, which COPY and ALTER TABLE compute without a
 *plan.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/namespace.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_class.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"

#include "guard.h"

static needs_fmgr_hook_type next_needs;

bool
moves_sequence(Oid function)
{
	return function == F_NEXTVAL || function == F_SETVAL_REGCLASS_INT8 ||
		   function == F_SETVAL_REGCLASS_INT8_BOOL;
}

bool
is_tidemarks_schema(Oid schema)
{
	return schema == get_namespace_oid(OWN_SCHEMA, true) ||
		   schema == get_namespace_oid("tidemark", true);
}

/* Until the site is open, a former source has sequences that are not yet listed. */
static void
check_sequence(Oid sequence)
{
	if (get_rel_relkind(sequence) != RELKIND_SEQUENCE ||
		get_rel_persistence(sequence) == RELPERSISTENCE_TEMP ||
		is_tidemarks_schema(get_rel_namespace(sequence)))
		return;
	if (is_sources(RelationRelationId, sequence))
		ereport(ERROR, errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				errmsg("cannot change the replicated sequence \"%s\"", get_rel_name(sequence)),
				errdetail("The source gives the same numbers."),
				errhint("Call nextval() and setval() on the source."));
	if (!is_vouched_now())
		require_vouched();
}

static void
require_execute_privilege(Oid function)
{
#if PG_VERSION_NUM >= 160000
	AclResult result = object_aclcheck(ProcedureRelationId, function, GetUserId(), ACL_EXECUTE);
#else
	AclResult result = pg_proc_aclcheck(function, GetUserId(), ACL_EXECUTE);
#endif

	if (result != ACLCHECK_OK)
		aclcheck_error(result, OBJECT_FUNCTION, get_func_name(function));
}

/* Stands for the three functions, which differ in the number of their arguments. */
PG_FUNCTION_INFO_V1(tidemark_move_sequence);
Datum
tidemark_move_sequence(PG_FUNCTION_ARGS)
{
	static const Oid oids[] = {F_NEXTVAL, F_SETVAL_REGCLASS_INT8, F_SETVAL_REGCLASS_INT8_BOOL};
	static const PGFunction originals[] = {nextval_oid, setval_oid, setval3_oid};
	FmgrInfo *info = fcinfo->flinfo;

	require_preloading();
	if (info->fn_extra == NULL)
		info->fn_extra = MemoryContextAllocZero(info->fn_mcxt, sizeof(Oid));
	if (*(Oid *) info->fn_extra != PG_GETARG_OID(0))
	{
		require_execute_privilege(oids[PG_NARGS() - 1]);
		if (!is_exempt() && database_has_guards())
			check_sequence(PG_GETARG_OID(0));
		*(Oid *) info->fn_extra = PG_GETARG_OID(0);
	}
	return originals[PG_NARGS() - 1](fcinfo);
}

/* The function itself if Tidemark's is missing. The hook then refuses it. */
static Oid
checking_twin(Oid function)
{
	HeapTuple row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
	Form_pg_proc original = (Form_pg_proc) GETSTRUCT(row);
	Oid twin = GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, NameGetDatum(&original->proname),
							   PointerGetDatum(&original->proargtypes),
							   ObjectIdGetDatum(get_namespace_oid(OWN_SCHEMA, true)));

	ReleaseSysCache(row);
	return OidIsValid(twin) ? twin : function;
}

static bool
redirect_calls(Node *node, void *found)
{
	if (node == NULL)
		return false;
	if (IsA(node, FuncExpr) && moves_sequence(castNode(FuncExpr, node)->funcid))
	{
		castNode(FuncExpr, node)->funcid = checking_twin(castNode(FuncExpr, node)->funcid);
		*(bool *) found = true;
	}
	return IsA(node, Query) ? query_tree_walker((Query *) node, redirect_calls, found, 0)
							: expression_tree_walker(node, redirect_calls, found);
}

/* Returns whether the query has any such call. */
bool
redirect_sequence_calls(Node *query)
{
	bool found = false;

	(void) redirect_calls(query, &found);
	return found;
}

static bool
body_moves_sequence(HeapTuple function)
{
	bool is_null;
	Datum body = SysCacheGetAttr(PROCOID, function, Anum_pg_proc_prosqlbody, &is_null);
	char *source;

	if (!is_null)
		return redirect_sequence_calls(stringToNode(TextDatumGetCString(body)));
	source = TextDatumGetCString(SysCacheGetAttr(PROCOID, function, Anum_pg_proc_prosrc, &is_null));
	for (char *each = source; *each != '\0'; each++)
		*each = (char) pg_ascii_tolower(*each);
	return strstr(source, "nextval") != NULL || strstr(source, "setval") != NULL;
}

/* The planner must not inline such a function, whose call would come too late to be redirected. */
static bool
may_move_sequence(Oid function)
{
	HeapTuple row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
	Form_pg_proc procedure;
	bool result;

	if (!HeapTupleIsValid(row))
		return false;
	procedure = (Form_pg_proc) GETSTRUCT(row);
	result = procedure->prolang == SQLlanguageId &&
			 procedure->provolatile == PROVOLATILE_VOLATILE && database_has_guards() &&
			 body_moves_sequence(row);
	ReleaseSysCache(row);
	return result;
}

static bool
needs_hook(Oid function)
{
	return (function >= FirstNormalObjectId && may_move_sequence(function)) ||
		   (next_needs != NULL && next_needs(function));
}

/* Returns whether any default of the table draws from a sequence. */
static bool
check_defaults(Oid table)
{
	bool found = false;
	ListCell *part;
	ListCell *each;

	foreach (part, dependencies(RelationRelationId, table, true))
	{
		Form_pg_depend to_table = lfirst(part);

		if (to_table->classid != AttrDefaultRelationId)
			continue;
		foreach (each, dependencies(AttrDefaultRelationId, to_table->objid, false))
		{
			Form_pg_depend edge = lfirst(each);

			if (edge->refclassid == RelationRelationId &&
				get_rel_relkind(edge->refobjid) == RELKIND_SEQUENCE)
			{
				check_sequence(edge->refobjid);
				found = true;
			}
		}
	}
	return found;
}

/* For a call that has not been redirected. "statement" is the innermost utility one, or NULL. */
void
check_unplanned_sequence_call(Oid function, Node *statement)
{
	const RangeVar *table = NULL;

	if (statement != NULL && IsA(statement, CopyStmt))
		table = castNode(CopyStmt, statement)->relation;
	else if (statement != NULL && IsA(statement, AlterTableStmt))
		table = castNode(AlterTableStmt, statement)->relation;
	if (table == NULL || !check_defaults(RangeVarGetRelid(table, NoLock, false)))
		ereport(
			ERROR, errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
			errmsg("cannot execute %s() here in a replica of Tidemark", get_func_name(function)),
			errdetail("Outside a query, nothing can tell whether the sequence is the source's."),
			errhint("For a sequence of your own, call the function in a SELECT."));
}

void
install_sequence_guard(void)
{
	next_needs = needs_fmgr_hook;
	needs_fmgr_hook = needs_hook;
}
