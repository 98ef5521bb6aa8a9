/*
 * guard_routines.c
 *	  Refuses what could be wrong in a statement that reads no replicated table.
 *
 * A database that has not been vouched for may have an old disk, and so old functions and views.
 * And while a dictionary differs from the source's, so may the result of any text search.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_proc.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "guard.h"

static needs_fmgr_hook_type next_needs;
static object_access_hook_type next_access;

/* For a routine, or a relation that is not replicated itself. */
void
require_vouched_for(Oid class, Oid object)
{
	if (object >= FirstNormalObjectId && may_be_behind() &&
		!is_tidemarks_schema(class == ProcedureRelationId ? get_func_namespace(object)
														  : get_rel_namespace(object)) &&
		is_sources(class, object))
		require_vouched();
}

/* The built-in functions that use a dictionary. ts_debug() calls one of them. */
static bool
searches_text(Oid function)
{
	return function == F_TS_LEXIZE || function == F_TS_MATCH_TT || function == F_TS_MATCH_TQ ||
		   (function >= F_TS_HEADLINE_REGCONFIG_TEXT_TSQUERY_TEXT &&
			function <= F_TS_HEADLINE_TEXT_TSQUERY) ||
		   (function >= F_TS_HEADLINE_REGCONFIG_JSONB_TSQUERY_TEXT &&
			function <= F_JSON_TO_TSVECTOR_REGCONFIG_JSON_JSONB) ||
		   function == F_PHRASETO_TSQUERY_TEXT || function == F_PHRASETO_TSQUERY_REGCONFIG_TEXT ||
		   function == F_WEBSEARCH_TO_TSQUERY_TEXT ||
		   function == F_WEBSEARCH_TO_TSQUERY_REGCONFIG_TEXT;
}

static void
ask_about_search(void)
{
	Oid function;

	if (is_writer || MyBackendType != B_BACKEND || !ActiveSnapshotSet() || !database_has_guards() ||
		!get_guard(ALL_TABLES).asks)
		return;
	function = GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("admit_search"),
							   PointerGetDatum(buildoidvector(NULL, 0)),
							   ObjectIdGetDatum(get_namespace_oid("tidemark", true)));
	if (OidIsValid(function))
		(void) OidFunctionCall0(function);
}

/* The planner asks here before it inlines a function, of which the other hook then hears nothing.
 */
static bool
needs_hook(Oid function)
{
	require_vouched_for(ProcedureRelationId, function);
	return next_needs != NULL && next_needs(function);
}

static void
access_object(ObjectAccessType access, Oid class, Oid object, int column, void *argument)
{
	if (next_access != NULL)
		next_access(access, class, object, column, argument);
	if (access != OAT_FUNCTION_EXECUTE)
		return;
	require_vouched_for(ProcedureRelationId, object);
	if (searches_text(object))
		ask_about_search();
}

void
install_routine_guard(void)
{
	next_needs = needs_fmgr_hook;
	needs_fmgr_hook = needs_hook;
	next_access = object_access_hook;
	object_access_hook = access_object;
}
