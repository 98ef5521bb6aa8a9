/*
 * guard.h
 *	  What the parts of the guards share.
 *
 *	guard.c		refuses reads that could be wrong, and users' writes
 *	vouching.c	knows whether the database has proved that it is current
 *	table_states.c	knows which tables are replicated, closed or changed
 *	guard_cache.c	refuses statements that go by rights or functions from before their snapshot
 *	guard_plan.c	refuses plans whose partitions are not those of their snapshot
 *	guard_unique.c	keeps plans from counting on uniqueness that nothing here checks
 *	guard_names.c	has a database that may be behind deny no name
 *	guard_routines.c	refuses what could be wrong in a statement that reads no table
 *	guard_ddl.c	refuses users' DDL
 *	guard_owner.c	refuses what else the owner of a table or schema could do
 *	guard_sequence.c	refuses nextval() and setval() on the source's sequences
 *	own_rights.c	keeps users' code from running with Tidemark's rights
 *	readers_settings.c	has that code compute what it would for a reader
 */
#ifndef TIDEMARK_GUARD_H
#define TIDEMARK_GUARD_H

#include "catalog/objectaccess.h"
#include "nodes/plannodes.h"

#include "tidemark.h"

/* The row whose "asks" holds for all tables. */
#define ALL_TABLES InvalidOid

/* A relation's row of guarded_table, as a session has cached it. */
typedef struct Guard
{
	Oid relation;
	uint64 read_at; /* ServerState's guard_changes, or 0 if it may not be used again. */
	uint64 serial;	/* Tells this reading from all others of the session. */
	bool refuses_changes;
	bool is_replicated;
	bool is_listed;
	bool is_closed;
	bool asks;
	FullTransactionId changed;
	FullTransactionId members;

	/* The role that tidemark.admit() has last let in, and the current user then. */
	Oid admitted_role;
	Oid admitted_user;
} Guard;

/* guard.c */
extern void refuse_change(Oid relation);

/* vouching.c */
extern void install_vouching(void);
extern bool snapshot_sees(FullTransactionId full);
extern bool is_vouched(void);
extern bool is_vouched_now(void);
extern void require_vouched(void);
extern void unvouch_database(Oid database);

/* table_states.c */
extern void install_table_states(void);
extern bool database_has_guards(void);
extern Guard get_guard(Oid relation);
extern bool is_guarded(Oid relation);
extern void remember_admission(const Guard *guard, Oid role);
extern TransactionId members_in_snapshot(Oid parent, bool *is_newest);
extern void refuse_closed(Oid relation);
extern void refuse_preparing(void);

/* guard_cache.c */
extern void install_cache_guard(void);
extern void announce_at_commit(void);
extern void catch_up_with_snapshot(void);
extern void trust_caches(void);
extern void require_current_function(Oid function);
extern void require_current_plan(const PlannedStmt *plan);

/* guard_plan.c */
extern void install_plan_guard(void);
extern bool is_shipped(const List *range_table);

/* guard_unique.c */
extern void install_uniqueness_guard(void);

/* guard_names.c */
extern void install_name_guard(void);
extern bool may_be_behind(void);

/* guard_routines.c */
extern void install_routine_guard(void);
extern void require_vouched_for(Oid class, Oid object);

/* guard_ddl.c */
extern void install_ddl_guard(void);
extern void protect_named(const RangeVar *name);
extern List *dependencies(Oid class, Oid object, bool to_it);

/* guard_owner.c */
extern bool is_sources(Oid class, Oid object);
extern void check_owners_statement(Node *statement);
extern void check_owners_change(Oid class, Oid object);
extern void check_owners_drop(Oid class, Oid object, const ObjectAccessDrop *drop);

/* guard_sequence.c */
extern void install_sequence_guard(void);
extern bool is_tidemarks_schema(Oid schema);
extern bool moves_sequence(Oid function);
extern bool redirect_sequence_calls(Node *query);
extern void check_unplanned_sequence_call(Oid function, Node *statement);

/* own_rights.c */
extern void install_own_rights(void);
extern PlannedStmt *prepare_own_statement(PlannedStmt *plan);

/* readers_settings.c */
extern void install_readers_settings(void);
extern void use_readers_settings(Oid function);

/* users_code.c */
extern bool is_users_code(Node *expression);

#endif
