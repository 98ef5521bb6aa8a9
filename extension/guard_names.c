/*
 * guard_names.c
 *	  Keeps a database that may be behind from denying a name or a grant that the source has.
 *
 * While a site is filled, or after its server has returned with an old disk, a query fails when it
 * is parsed, before any other guard hears of it. No client tries again after "does not exist".
 *
 * The parser has no hook there, so the error is given another SQLSTATE on its way to the client.
 * That needs log_min_messages at error or below, as it is by default. A superuser is told the
 * truth, since Tidemark's own sessions go by it.
 *
 * The same serves a planner that has listed a partition, and finds it detached and altered once it
 * has its lock. PostgreSQL does not expect that, since its own DETACH locks the parent.
 */
#include "postgres.h"

#include "access/xact.h"
#include "miscadmin.h"
#include "utils/guc.h"

#include "guard.h"

static emit_log_hook_type next_emit;

static bool
denies_a_name(const ErrorData *error)
{
	return error->elevel == ERROR && (error->sqlerrcode == ERRCODE_UNDEFINED_TABLE ||
									  error->sqlerrcode == ERRCODE_UNDEFINED_SCHEMA ||
									  error->sqlerrcode == ERRCODE_UNDEFINED_COLUMN ||
									  error->sqlerrcode == ERRCODE_UNDEFINED_FUNCTION ||
									  error->sqlerrcode == ERRCODE_UNDEFINED_OBJECT);
}

/* The guards' own refusals have the same SQLSTATE, and hold whatever is yet to come. */
static bool
denies_a_grant(const ErrorData *error)
{
	return error->elevel == ERROR && error->funcname != NULL &&
		   strcmp(error->funcname, "aclcheck_error") == 0 &&
		   error->sqlerrcode == ERRCODE_INSUFFICIENT_PRIVILEGE;
}

/* The transaction has not been aborted yet, and these errors come with no low-level lock held. */
bool
may_be_behind(void)
{
	return !is_writer && IsTransactionState() && OidIsValid(MyDatabaseId) && !is_vouched_now() &&
		   strcmp(GetConfigOption("is_superuser", false, false), "off") == 0 &&
		   database_has_guards();
}

static bool
misses_a_parents_column(const ErrorData *error)
{
	return error->elevel == ERROR && error->funcname != NULL &&
		   strcmp(error->funcname, "make_inh_translation_list") == 0;
}

static void
emit_error(ErrorData *error)
{
	if ((denies_a_name(error) || denies_a_grant(error)) && may_be_behind())
	{
		error->sqlerrcode = ERRCODE_T_R_SERIALIZATION_FAILURE;
		error->detail = psprintf("For now, %s.", error->message);
		error->message = pstrdup("the replica is catching up");
		error->hint = pstrdup("Try again shortly. If this lasts, see \"tidemark status\".");
	}
	else if (misses_a_parents_column(error) && !is_writer && IsTransactionState() &&
			 database_has_guards())
	{
		error->sqlerrcode = ERRCODE_T_R_SERIALIZATION_FAILURE;
		error->detail = error->message;
		error->message = pstrdup("a partition has left its parent while the query was planned");
		error->hint = pstrdup("Run the transaction again.");
	}
	if (next_emit != NULL)
		next_emit(error);
}

void
install_name_guard(void)
{
	next_emit = emit_log_hook;
	emit_log_hook = emit_error;
}
