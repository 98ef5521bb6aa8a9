/*
 * job.c
 *	  Divides a job into tasks, for the leader and its workers.
 *
 * The leader first locks every table of the job, and keeps those locks until its transaction ends.
 * The workers' own locks end sooner, and CREATE INDEX CONCURRENTLY would otherwise not wait for
 * their rows.
 *
 * The leader never writes while a worker does. If it failed with a page or a relation's end
 * locked, a worker could wait for that lock uninterruptibly while the leader waited for the worker
 * to stop. So the leader first writes the tables that no worker may write, and then only waits.
 * It writes a small job all by itself, which is quicker than waking anyone.
 *
 * As far as possible a table is one task, so that workers do not meet on its pages. A table that
 * would hold up the job is shared among several. That needs two precautions:
 *
 * - Row locks do not separate processes that have the same XID. Two that updated one row would
 *	 break its update chain without an error. So each first claims the row's TID in a shared hash
 *	 set. That compares keys as their index does, for which 1.0 and 1.00 are the same.
 *
 * - An insert may reuse a key that the job deletes. So the tasks of deletes are taken first, and
 *	 the table's other tasks wait until those have finished.
 */
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "common/hashfn.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "port/pg_bitutils.h"
#include "storage/itemptr.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/memutils.h"

#include "job.h"
#include "target.h"
#include "tidemark.h"
#include "values.h"

#define MAX_JOB_BYTES (256 * 1024 * 1024)
#define MAX_SEGMENTS (1024 * 1024)

/* A claim has 16 bits for its table. */
#define MAX_SHARED_TABLES PG_UINT16_MAX

/* A weight of 1 is about the work of one narrow row. */
#define BYTES_PER_WEIGHT 512

/* All segments of one table. */
typedef struct TableWork
{
	uint32 first_segment;
	uint32 segments;
	uint64 weight;
	bool needs_leader;
	bool can_be_shared;
} TableWork;

/* A job in the leader's own memory. */
typedef struct JobPlan
{
	const char *bytes;
	uint32 size;

	Segment *segments;
	uint32 segment_count;
	TableWork *tables;
	uint32 table_count;
	uint64 weight; /* Of the tables that workers may write. */

	Task *tasks;
	uint32 task_count;
	uint32 shared_tables;
	uint64 claims;
} JobPlan;

static Oid current_table;

void
require_well_formed(const char *flaw)
{
	if (flaw != NULL)
		ereport(ERROR, errcode(ERRCODE_INVALID_BINARY_REPRESENTATION),
				errmsg("the job is malformed"), errdetail_internal("%s", flaw));
}

void
name_table_in_errors(Oid table)
{
	current_table = table;
}

Oid
table_in_errors(void)
{
	return current_table;
}

/* Tidemark finds the table to close by this line of an error's context. */
static void
report_current_table(void *unused)
{
	if (OidIsValid(current_table))
		errcontext("writing the replicated table with OID %u", current_table);
}

static int
compare_segments(const void *left, const void *right)
{
	const Segment *a = left;
	const Segment *b = right;

	if (a->table != b->table)
		return a->table < b->table ? -1 : 1;
	if (a->kind != b->kind)
		return a->kind < b->kind ? -1 : 1;
	return (a->rows_at > b->rows_at) - (a->rows_at < b->rows_at);
}

static void
read_segments(JobPlan *plan)
{
	WireReader in = {plan->bytes, 0, plan->size};
	uint32 room = 256;

	plan->segments = palloc(room * sizeof(Segment));
	while (in.at < in.end)
	{
		if (plan->segment_count == MAX_SEGMENTS)
			ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
					errmsg("the job has more than %d segments", MAX_SEGMENTS));
		if (plan->segment_count == room)
		{
			room *= 2;
			plan->segments = repalloc(plan->segments, room * sizeof(Segment));
		}
		require_well_formed(wire_read_segment(&in, &plan->segments[plan->segment_count++]));
	}
	qsort(plan->segments, plan->segment_count, sizeof(Segment), compare_segments);
}

static uint64
weight_of(const Segment *segment)
{
	return segment->rows + (segment->end - segment->rows_at) / BYTES_PER_WEIGHT;
}

/* Locks the table whose segments begin here, and finds out who may write it. */
static TableWork
lock_table(const JobPlan *plan, uint32 first)
{
	Oid oid = plan->segments[first].table;
	TableWork table = {.first_segment = first};
	const Target *target;

	name_table_in_errors(oid);
	LockRelationOid(oid, RowExclusiveLock);
	target = get_target(oid);
	table.needs_leader = target->has_users_code;
	table.can_be_shared = target->can_be_shared;

	for (uint32 i = first; i < plan->segment_count && plan->segments[i].table == oid; i++)
	{
		const Segment *segment = &plan->segments[i];

		table.segments++;
		table.weight += weight_of(segment);
		table.needs_leader |= segment->has_large_values;
		table.can_be_shared &= segment->kind != CHANGE_MOVE;
	}
	name_table_in_errors(InvalidOid);
	return table;
}

static void
lock_tables(JobPlan *plan)
{
	uint32 first = 0;

	plan->tables = palloc(plan->segment_count * sizeof(TableWork));
	while (first < plan->segment_count)
	{
		TableWork table = lock_table(plan, first);

		plan->tables[plan->table_count++] = table;
		plan->weight += table.needs_leader ? 0 : table.weight;
		first += table.segments;
	}
}

/* Cuts a table into tasks of about this weight. Deletes share no task with other changes. */
static void
share_table(JobPlan *plan, const TableWork *table, uint64 weight)
{
	Task *task = NULL;

	for (uint32 i = table->first_segment; i < table->first_segment + table->segments; i++)
	{
		const Segment *segment = &plan->segments[i];
		bool deletes = segment->kind == CHANGE_DELETE;

		if (task == NULL || task->weight >= weight || task->deletes != deletes)
		{
			task = &plan->tasks[plan->task_count++];
			*task = (Task){.first_segment = i,
						   .is_shared = true,
						   .deletes = deletes,
						   .shared_table = plan->shared_tables};
		}
		task->segments++;
		task->weight += weight_of(segment);
		plan->claims += segment->kind == CHANGE_INSERT ? 0 : segment->rows;
	}
	plan->shared_tables++;
}

/* Deletes that others wait for come first. Then the largest, so that the small fill the gaps. */
static int
compare_tasks(const void *left, const void *right)
{
	const Task *a = left;
	const Task *b = right;

	if (a->deletes != b->deletes)
		return a->deletes ? -1 : 1;
	return (a->weight < b->weight) - (a->weight > b->weight);
}

static void
make_tasks(JobPlan *plan, int workers)
{
	uint64 most = plan->weight / workers / 2;

	plan->tasks = palloc(plan->segment_count * sizeof(Task));
	for (const TableWork *table = plan->tables; table < plan->tables + plan->table_count; table++)
	{
		if (table->needs_leader)
			continue;
		if (table->can_be_shared && table->segments > 1 && table->weight > most &&
			plan->shared_tables < MAX_SHARED_TABLES)
			share_table(plan, table, most);
		else
			plan->tasks[plan->task_count++] = (Task){.first_segment = table->first_segment,
													 .segments = table->segments,
													 .weight = table->weight};
	}
	qsort(plan->tasks, plan->task_count, sizeof(Task), compare_tasks);
}

static Size
reserve(Job *job, Size bytes)
{
	Size at = job->size;

	job->size = CACHELINEALIGN(add_size(at, bytes));
	return at;
}

/* Copies the plan to where the workers find it. */
static void
publish_job(const JobPlan *plan)
{
	uint32 claims = pg_nextpower2_32(plan->claims * 2 + 1);
	Job layout = {
		.size = CACHELINEALIGN(sizeof(Job)), .tasks = plan->task_count, .claim_mask = claims - 1};
	pg_atomic_uint32 *deleting;
	Job *job;

	layout.tasks_at = reserve(&layout, plan->task_count * sizeof(Task));
	layout.segments_at = reserve(&layout, plan->segment_count * sizeof(Segment));
	layout.deleting_at = reserve(&layout, plan->shared_tables * sizeof(pg_atomic_uint32));
	layout.claims_at = reserve(&layout, claims * sizeof(pg_atomic_uint64));
	layout.bytes_at = reserve(&layout, plan->size);

	job = allocate_job(layout.size);
	*job = layout;
	pg_atomic_init_u32(&job->next_task, 0);
	memcpy(JobPart(job, Task, tasks_at), plan->tasks, plan->task_count * sizeof(Task));
	memcpy(JobPart(job, Segment, segments_at), plan->segments,
		   plan->segment_count * sizeof(Segment));
	memcpy(JobPart(job, char, bytes_at), plan->bytes, plan->size);
	for (uint32 i = 0; i < claims; i++)
		pg_atomic_init_u64(&JobPart(job, pg_atomic_uint64, claims_at)[i], 0);

	deleting = JobPart(job, pg_atomic_uint32, deleting_at);
	for (uint32 i = 0; i < plan->shared_tables; i++)
		pg_atomic_init_u32(&deleting[i], 0);
	for (uint32 i = 0; i < plan->task_count && plan->tasks[i].deletes; i++)
		pg_atomic_fetch_add_u32(&deleting[plan->tasks[i].shared_table], 1);
}

/* Takes a row of a shared table for this worker. Returns false if it has been taken before. */
bool
claim_row(Job *job, const Task *task, ItemPointer row)
{
	pg_atomic_uint64 *claims = JobPart(job, pg_atomic_uint64, claims_at);
	uint32 block = ItemPointerGetBlockNumber(row);
	uint32 rest = task->shared_table << 16 | ItemPointerGetOffsetNumber(row);
	uint64 claim = (uint64) block << 32 | rest;

	/* No claim is 0, since offsets begin at 1. The set is at most half full. */
	for (uint32 i = hash_combine(murmurhash32(block), murmurhash32(rest));; i++)
	{
		uint64 found = 0;

		if (pg_atomic_compare_exchange_u64(&claims[i & job->claim_mask], &found, claim))
			return true;
		if (found == claim)
			return false;
	}
}

/* In a worker, takes a task and writes it. Returns false if none is left. */
bool
write_next_task(Job *job)
{
	uint32 next = pg_atomic_fetch_add_u32(&job->next_task, 1);
	const Task *task;
	pg_atomic_uint32 *deleting;

	if (next >= job->tasks)
		return false;
	task = &JobPart(job, Task, tasks_at)[next];
	deleting = &JobPart(job, pg_atomic_uint32, deleting_at)[task->shared_table];

	/* Those deletes were taken before this task, so they are being written now. */
	while (task->is_shared && !task->deletes && pg_atomic_read_u32(deleting) > 0)
	{
		CHECK_FOR_INTERRUPTS();
		pg_usleep(50);
	}
	pg_memory_barrier();

	write_segments(JobPart(job, char, bytes_at),
				   &JobPart(job, Segment, segments_at)[task->first_segment], task->segments, job,
				   task->is_shared ? task : NULL);
	if (task->deletes)
		pg_atomic_fetch_sub_u32(deleting, 1);
	return true;
}

/* Writes, in the leader, the tables that need it, or else the others. */
static void
write_alone(const JobPlan *plan, bool those_that_need_it)
{
	for (const TableWork *table = plan->tables; table < plan->tables + plan->table_count; table++)
	{
		if (table->needs_leader == those_that_need_it)
			write_segments(plan->bytes, &plan->segments[table->first_segment], table->segments,
						   NULL, NULL);
	}
}

/* Returns the number of workers that wrote. */
static int
write_plan(JobPlan *plan, int most_workers)
{
	int workers = (int) Min((uint64) most_workers, plan->weight / rows_per_worker);
	int writers = 0;

	write_alone(plan, true);

	/* With wal_level = minimal, only the leader knows which tables are written without WAL. */
	workers = workers > 1 && XLogIsNeeded() ? muster_crew(workers) : 0;
	if (workers > 1)
		make_tasks(plan, workers);
	if (plan->task_count > 1)
	{
		publish_job(plan);
		writers = run_crew(Min(workers, (int) plan->task_count));
	}
	if (writers == 0)
		write_alone(plan, false);
	return writers;
}

/*
 * write(job bytea, workers int4) returns int4
 */
PG_FUNCTION_INFO_V1(tidemark_write);
Datum
tidemark_write(PG_FUNCTION_ARGS)
{
	bytea *job = PG_GETARG_BYTEA_PP(0);
	JobPlan plan = {.bytes = VARDATA_ANY(job), .size = VARSIZE_ANY_EXHDR(job)};
	ErrorContextCallback context = {error_context_stack, report_current_table, NULL};
	int settings;
	int workers;

	require_writer("write()");
	PreventCommandIfReadOnly("write()");
	PreventCommandIfParallelMode("write()");
	if (IsolationUsesXactSnapshot())
		ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				errmsg("a job can only be written at the isolation level READ COMMITTED"));
	if (plan.size > MAX_JOB_BYTES)
		ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED), errmsg("the job is too large"),
				errdetail("It has %u bytes, and the limit is %d.", plan.size, MAX_JOB_BYTES));
	read_segments(&plan);

	/* A job is a command of its own, so its rows can be told from all earlier ones. */
	CommandCounterIncrement();
	name_table_in_errors(InvalidOid);
	error_context_stack = &context;
	settings = fix_text_format();

	lock_tables(&plan);
	workers = write_plan(&plan, Min(Max(PG_GETARG_INT32(1), 0), MAX_WORKERS));

	restore_text_format(settings);
	error_context_stack = context.previous;
	CommandCounterIncrement();
	PG_RETURN_INT32(workers);
}
