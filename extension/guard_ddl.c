/*
 * guard_ddl.c
 *	  Refuses users' DDL on replicated tables, and on what they are built on.
 *
 * Neither of PostgreSQL's two hooks is enough by itself. The one for objects hears nothing of LOCK
 * or of several forms of ALTER TABLE. The one for statements does not see what a CASCADE reaches,
 * and a name may mean another table by the time that it is locked.
 *
 * So each kind of statement is either listed as one that names no table to change, or has its
 * table looked at here. Any other is refused. Then each object that is created, altered or dropped
 * is followed through pg_depend to the tables that it is part of, or that are built on it.
 *
 * What leaves rows and definitions as they are stays allowed to superusers: maintenance, grants,
 * comments, statistics, and indexes that are not unique. guard_owner.c allows owners less.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/index.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_class.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_database.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_index.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_policy.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_rewrite.h"
#include "catalog/pg_trigger.h"
#include "catalog/pg_type.h"
#include "commands/dbcommands.h"
#include "miscadmin.h"
#include "rewrite/rewriteSupport.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "guard.h"

static ProcessUtility_hook_type next_utility;
static object_access_hook_type next_access;

/* Of the innermost statement. Some, such as CREATE INDEX, go on as a restricted operation. */
static bool statement_is_exempt;
static bool statement_is_superusers;
static Node *innermost_statement;

/* Whatever these do to a replicated table is allowed, or is seen by another hook. */
static const NodeTag harmless_statements[] = {
	T_AlterCollationStmt,
	T_AlterDatabaseRefreshCollStmt,
	T_AlterDatabaseSetStmt,
	T_AlterDatabaseStmt,
	T_AlterDefaultPrivilegesStmt,
	T_AlterDomainStmt,
	T_AlterEnumStmt,
	T_AlterEventTrigStmt,
	T_AlterExtensionContentsStmt,
	T_AlterExtensionStmt,
	T_AlterFdwStmt,
	T_AlterForeignServerStmt,
	T_AlterFunctionStmt,
	T_AlterOpFamilyStmt,
	T_AlterOperatorStmt,
	T_AlterOwnerStmt,
	T_AlterRoleSetStmt,
	T_AlterRoleStmt,
	T_AlterSeqStmt,
	T_AlterStatsStmt,
	T_AlterSystemStmt,
	T_AlterTSConfigurationStmt,
	T_AlterTSDictionaryStmt,
	T_AlterTableMoveAllStmt,
	T_AlterTableSpaceOptionsStmt,
	T_AlterTypeStmt,
	T_AlterUserMappingStmt,
	T_CallStmt,
	T_CheckPointStmt,
	T_ClosePortalStmt,
	T_ClusterStmt,
	T_CommentStmt,
	T_CompositeTypeStmt,
	T_ConstraintsSetStmt,
	T_CopyStmt,
	T_CreateAmStmt,
	T_CreateCastStmt,
	T_CreateConversionStmt,
	T_CreateDomainStmt,
	T_CreateEnumStmt,
	T_CreateEventTrigStmt,
	T_CreateExtensionStmt,
	T_CreateFdwStmt,
	T_CreateForeignServerStmt,
	T_CreateForeignTableStmt,
	T_CreateFunctionStmt,
	T_CreateOpClassStmt,
	T_CreateOpFamilyStmt,
	T_CreatePLangStmt,
	T_CreateRangeStmt,
	T_CreateRoleStmt,
	T_CreateSchemaStmt,
	T_CreateSeqStmt,
	T_CreateStatsStmt,
	T_CreateStmt,
	T_CreateTableAsStmt,
	T_CreateTableSpaceStmt,
	T_CreateTransformStmt,
	T_CreateUserMappingStmt,
	T_CreatedbStmt,
	T_DeallocateStmt,
	T_DeclareCursorStmt,
	T_DefineStmt,
	T_DiscardStmt,
	T_DoStmt,
	T_DropOwnedStmt,
	T_DropRoleStmt,
	T_DropSubscriptionStmt,
	T_DropTableSpaceStmt,
	T_DropUserMappingStmt,
	T_DropdbStmt,
	T_ExecuteStmt,
	T_ExplainStmt,
	T_FetchStmt,
	T_GrantRoleStmt,
	T_GrantStmt,
	T_ImportForeignSchemaStmt,
	T_ListenStmt,
	T_LoadStmt,
	T_NotifyStmt,
	T_PrepareStmt,
	T_ReassignOwnedStmt,
	T_RefreshMatViewStmt,
	T_ReindexStmt,
	T_SecLabelStmt,
	T_UnlistenStmt,
	T_VacuumStmt,
	T_ViewStmt,
};

static bool
guards_apply(void)
{
	return !statement_is_exempt && IsTransactionState() && database_has_guards();
}

static void
protect(Oid relation)
{
	if (is_guarded(relation))
		refuse_change(relation);
}

/* The rows of pg_depend that lead from an object or to it, those of this command included. */
List *
dependencies(Oid class, Oid object, bool to_it)
{
	Relation catalog = table_open(DependRelationId, AccessShareLock);
	List *result = NIL;
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple row;

	ScanKeyInit(&keys[0], to_it ? Anum_pg_depend_refclassid : Anum_pg_depend_classid,
				BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(class));
	ScanKeyInit(&keys[1], to_it ? Anum_pg_depend_refobjid : Anum_pg_depend_objid,
				BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object));
	scan = systable_beginscan(catalog, to_it ? DependReferenceIndexId : DependDependerIndexId, true,
							  SnapshotSelf, 2, keys);
	while ((row = systable_getnext(scan)) != NULL)
		result = lappend(result, GETSTRUCT(heap_copytuple(row)));
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
	return result;
}

/* ---------- Statements ---------- */

/* It takes no lock, so that a statement which will be refused does not hold up apply. */
void
protect_named(const RangeVar *name)
{
	if (name != NULL)
		protect(RangeVarGetRelid(name, NoLock, true));
}

/* LOCK on a view locks the tables that it reads. */
static void
protect_locked(Oid relation)
{
	ListCell *each;

	check_stack_depth();
	protect(relation);
	if (get_rel_relkind(relation) != RELKIND_VIEW)
		return;
	foreach (each, dependencies(RewriteRelationId,
								get_rewrite_oid(relation, ViewSelectRuleName, true), false))
	{
		Form_pg_depend edge = lfirst(each);

		if (edge->refclassid == RelationRelationId && edge->refobjid != relation)
			protect_locked(edge->refobjid);
	}
}

static void
check_lock(const LockStmt *statement)
{
	ListCell *each;

	foreach (each, statement->relations)
	{
		if (statement->mode > AccessShareLock)
			protect_locked(RangeVarGetRelid(lfirst(each), NoLock, true));
	}
}

static void
check_truncate(const TruncateStmt *statement)
{
	ListCell *each;

	foreach (each, statement->relations)
		protect_named(lfirst(each));
}

static void
check_drop(const DropStmt *statement)
{
	ListCell *each;

	foreach (each, statement->objects)
	{
		if (statement->removeType == OBJECT_TABLE)
			protect_named(makeRangeVarFromNameList(lfirst(each)));
	}
}

/* Dropping the extension would take the object along. It names a trigger's table, or an index. */
static void
check_depending(const RangeVar *name)
{
	protect_named(name);
	if (name != NULL)
		protect(IndexGetRelation(RangeVarGetRelid(name, NoLock, true), true));
}

static void
require_harmless(Node *statement)
{
	for (size_t i = 0; i < lengthof(harmless_statements); i++)
	{
		if (nodeTag(statement) == harmless_statements[i])
			return;
	}

	/*
	 * Among them are subscriptions, whose workers write without asking any hook, and publications,
	 * which would lose a table that is replaced, and send a batch's rows out of the source's order.
	 */
	ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
			errmsg("cannot run %s in a replica of Tidemark",
				   GetCommandTagName(CreateCommandTag(statement))),
			errdetail("The statement could change a replicated table."));
}

static void
check_statement(Node *statement)
{
	switch (nodeTag(statement))
	{
		case T_AlterObjectDependsStmt:
			check_depending(castNode(AlterObjectDependsStmt, statement)->relation);
			break;
		case T_AlterObjectSchemaStmt:
			protect_named(castNode(AlterObjectSchemaStmt, statement)->relation);
			break;
		case T_AlterPolicyStmt:
			protect_named(castNode(AlterPolicyStmt, statement)->table);
			break;
		case T_AlterTableStmt:
			protect_named(castNode(AlterTableStmt, statement)->relation);
			break;
		case T_CreatePolicyStmt:
			protect_named(castNode(CreatePolicyStmt, statement)->table);
			break;
		case T_CreateTrigStmt:
			protect_named(castNode(CreateTrigStmt, statement)->relation);
			break;
		case T_DropStmt:
			check_drop(castNode(DropStmt, statement));
			break;
		case T_IndexStmt:
			if (castNode(IndexStmt, statement)->unique)
				protect_named(castNode(IndexStmt, statement)->relation);
			break;
		case T_LockStmt:
			check_lock(castNode(LockStmt, statement));
			break;
		case T_RenameStmt:
			protect_named(castNode(RenameStmt, statement)->relation);
			break;
		case T_RuleStmt:
			protect_named(castNode(RuleStmt, statement)->relation);
			break;
		case T_TruncateStmt:
			check_truncate(castNode(TruncateStmt, statement));
			break;
		default:
			require_harmless(statement);
	}
}

/* These may run in a failed transaction, or before its isolation level has been set. */
static bool
must_not_read_catalogs(const Node *statement)
{
	return IsA(statement, TransactionStmt) || IsA(statement, VariableSetStmt) ||
		   IsA(statement, VariableShowStmt);
}

/* The statements named here come with a query or a call that has been analyzed already. */
static void
check_users_statement(Node *statement)
{
	catch_up_with_snapshot();
	if (!IsA(statement, CallStmt) && !IsA(statement, DeclareCursorStmt) &&
		!IsA(statement, CreateTableAsStmt) && !IsA(statement, ExplainStmt))
		trust_caches();
	check_statement(statement);
	if (!statement_is_superusers)
		check_owners_statement(statement);
}

/* While a database has another name, a clone under its own may show readers more. */
static Oid
renamed_database(Node *statement)
{
	if (!IsA(statement, RenameStmt) ||
		castNode(RenameStmt, statement)->renameType != OBJECT_DATABASE)
		return InvalidOid;
	return get_database_oid(castNode(RenameStmt, statement)->subname, true);
}

static void
process_utility(PlannedStmt *plan, const char *text, bool read_only_tree,
				ProcessUtilityContext context, ParamListInfo parameters,
				QueryEnvironment *environment, DestReceiver *receiver, QueryCompletion *completion)
{
	Oid renamed = renamed_database(plan->utilityStmt);
	bool outer_is_exempt = statement_is_exempt;
	bool outer_is_superusers = statement_is_superusers;
	Node *outer_statement = innermost_statement;

	statement_is_exempt = is_exempt();
	statement_is_superusers = !must_not_read_catalogs(plan->utilityStmt) && superuser();
	PG_TRY();
	{
		innermost_statement = plan->utilityStmt;
		if (statement_is_exempt)
			plan = prepare_own_statement(plan);
		else if (!must_not_read_catalogs(plan->utilityStmt) && guards_apply())
			check_users_statement(plan->utilityStmt);
		(next_utility != NULL ? next_utility : standard_ProcessUtility)(
			plan, text, read_only_tree, context, parameters, environment, receiver, completion);
	}
	PG_FINALLY();
	{
		statement_is_exempt = outer_is_exempt;
		statement_is_superusers = outer_is_superusers;
		innermost_statement = outer_statement;
	}
	PG_END_TRY();
	if (OidIsValid(renamed))
		unvouch_database(renamed);
}

/* ---------- Objects ---------- */

/* Whether objects of this catalog are parts of a table or a domain. */
static bool
is_part(Oid class)
{
	return class == AttrDefaultRelationId || class == ConstraintRelationId ||
		   class == PolicyRelationId || class == RewriteRelationId || class == TriggerRelationId;
}

static void protect_dependents(Oid class, Oid object, ObjectAddresses *seen);

/* A foreign key counts as a part of the table that it refers to as well. */
static void
protect_whole(Oid class, Oid part, ObjectAddresses *seen)
{
	ListCell *each;

	foreach (each, dependencies(class, part, false))
	{
		Form_pg_depend edge = lfirst(each);
		bool is_whole = edge->deptype != DEPENDENCY_NORMAL;

		if (edge->refclassid == RelationRelationId && (is_whole || class == ConstraintRelationId))
			protect(edge->refobjid);
		else if (edge->refclassid == TypeRelationId && is_whole)
			protect_dependents(TypeRelationId, edge->refobjid, seen);
	}
}

/* Views and users' own tables are not followed: no replicated table is built on one. */
static void
protect_relation(Oid relation, ObjectAddresses *seen)
{
	char kind = get_rel_relkind(relation);

	if (kind == RELKIND_COMPOSITE_TYPE)
		protect_dependents(TypeRelationId, get_rel_type_id(relation), seen);
	else if (kind == RELKIND_INDEX || kind == RELKIND_PARTITIONED_INDEX)
		protect(IndexGetRelation(relation, true));
	else
		protect(relation);
}

static void
protect_dependents(Oid class, Oid object, ObjectAddresses *seen)
{
	ObjectAddress address = {class, object, 0};
	ListCell *each;

	check_stack_depth();
	if (object_address_present(&address, seen))
		return;
	add_exact_object_address(&address, seen);

	if (class == RelationRelationId)
		protect_relation(object, seen);
	else if (is_part(class))
		protect_whole(class, object, seen);
	else
	{
		foreach (each, dependencies(class, object, true))
		{
			Form_pg_depend edge = lfirst(each);

			protect_dependents(edge->classid, edge->objid, seen);
		}
	}
}

static bool
is_unique(Oid relation)
{
	HeapTuple row = SearchSysCache1(INDEXRELID, ObjectIdGetDatum(relation));
	Form_pg_index index;
	bool result;

	if (!HeapTupleIsValid(row))
		return false;
	index = (Form_pg_index) GETSTRUCT(row);
	result = index->indisunique;
	ReleaseSysCache(row);
	return result;
}

/* A drop is announced for each object that it reaches, so nothing needs to be followed here. */
static bool
matters_when_dropped(Oid class, Oid object, const ObjectAccessDrop *drop)
{
	char kind;

	if (drop->dropflags & PERFORM_DELETION_INTERNAL)
		return false;
	if (class != RelationRelationId)
		return is_part(class);
	kind = get_rel_relkind(object);
	return (kind != RELKIND_INDEX && kind != RELKIND_PARTITIONED_INDEX) || is_unique(object);
}

static bool
matters(ObjectAccessType access, Oid class, Oid object, int column, const void *argument)
{
	switch (access)
	{
		case OAT_POST_CREATE:
			/* CREATE OR REPLACE FUNCTION is announced as a creation. */
			return is_part(class) || class == ProcedureRelationId ||
				   (class == RelationRelationId && column != 0);
		case OAT_POST_ALTER:
			/* That is how text search is made like the source's. Its indexes are then built again.
			 */
			if (statement_is_superusers && innermost_statement != NULL &&
				(IsA(innermost_statement, AlterTSDictionaryStmt) ||
				 IsA(innermost_statement, AlterTSConfigurationStmt)))
				return false;
			return class == InheritsRelationId ||
				   !((const ObjectAccessPostAlter *) argument)->is_internal;
		case OAT_DROP:
			return matters_when_dropped(class, object, argument);
		case OAT_TRUNCATE:
			return true;
		default:
			return false;
	}
}

static void
access_object(ObjectAccessType access, Oid class, Oid object, int column, void *argument)
{
	if (next_access != NULL)
		next_access(access, class, object, column, argument);
	if (access == OAT_DROP && class == DatabaseRelationId)
		unvouch_database(object);
	if (access == OAT_FUNCTION_EXECUTE && object >= FirstNormalObjectId && !is_writer &&
		guards_apply())
		require_current_function(object);
	if (access == OAT_FUNCTION_EXECUTE && moves_sequence(object) && !is_exempt() &&
		database_has_guards())
		check_unplanned_sequence_call(object, innermost_statement);
	if (access == OAT_DROP && !statement_is_superusers && guards_apply())
		check_owners_drop(class, object, argument);
	if (!matters(access, class, object, column, argument) || !guards_apply())
		return;

	if (access != OAT_DROP && !statement_is_superusers)
		check_owners_change(class, object);
	if (class == InheritsRelationId)
	{
		protect(object);
		protect(((const ObjectAccessPostAlter *) argument)->auxiliary_id);
	}
	else
		protect_dependents(class, object, new_object_addresses());
}

void
install_ddl_guard(void)
{
	next_utility = ProcessUtility_hook;
	ProcessUtility_hook = process_utility;
	next_access = object_access_hook;
	object_access_hook = access_object;
}
