/*
 * rows.c
 *	  Writes one table's segments through the heap's and the indexes' access methods.
 *
 * There is no planner and no executor, so no trigger, rule, policy or CHECK constraint runs: the
 * source has done all that. NOT NULL and partition bounds are checked, since queries rely on them.
 *
 * An old row is found with SnapshotSelf, which reads no command IDs. So it does no harm to pass a
 * version that another worker has just replaced.
 *
 * A move is an update that changes the key, and keeps the row's unchanged TOAST values where they
 * are. A job's moves may form chains and cycles. So all of them are made in the heap before any
 * gets its index entries: until then each old key still leads to its old row, and afterwards the
 * old keys are all dead.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "executor/executor.h"
#include "executor/instrument.h"
#include "miscadmin.h"
#include "storage/bufmgr.h"
#include "utils/datum.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
#include "utils/timestamp.h"

#include "job.h"
#include "target.h"
#include "tidemark.h"
#include "values.h"

/* Inserts that go into the heap together share their WAL records and their pages' locks. */
#define INSERTS_AT_ONCE 64

/* The bytes of rows after which their memory is freed. */
#define BYTES_AT_ONCE (64 * 1024)

/* A task that took this long for each block that it read has waited for a disk, not for a copy. */
#define DISK_MICROSECONDS 50

/* Reading ahead hides the wait that shows its use, so it is tried without after this many tasks. */
#define COLD_TASKS 16

#if PG_VERSION_NUM >= 160000
#define IsSummarizing(info) ((info)->ii_Summarizing)
#else
typedef bool TU_UpdateIndexes;
#define TU_None false
#define TU_All true
#define IsSummarizing(info) false
#endif

/* A row that is in the heap, but not yet in the indexes. */
typedef struct MovedRow
{
	ItemPointerData place;
	TU_UpdateIndexes indexes;
} MovedRow;

typedef struct Writer
{
	Relation table;
	Target *target;
	Identity caller;
	CommandId command;
	Relation *indexes; /* Each is opened when it is first needed. */
	IndexScanDesc index_scan;
	TableScanDesc table_scan;
	ExprContext *expressions;
	TupleTableSlot *old;

	/* Only if other workers write this table too. */
	Job *job;
	const Task *shared_task;

	/* The current segment, the attribute of each of its columns, and its current row. */
	const Segment *segment;
	WireReader in;
	int columns;
	AttrNumber *attributes;
	WireValue *values;
	bool *is_given; /* By attribute: whether the row has a value or a NULL for it. */

	TupleTableSlot *new[INSERTS_AT_ONCE];
	int waiting_inserts;
	List *moved;
} Writer;

/* For what lives as long as a Writer, and for the values of a few rows. */
static MemoryContext writer_memory;
static MemoryContext row_memory;

/* ---------- Reading a row ---------- */

static void
begin_segment(Writer *writer, const char *bytes, const Segment *segment)
{
	const Target *target = writer->target;
	int count = target->description->natts;

	writer->segment = segment;
	writer->in = (WireReader){bytes, segment->rows_at, segment->end};
	if (segment->attributes == 0)
	{
		writer->columns = target->in_order_count;
		memcpy(writer->attributes, target->in_order, writer->columns * sizeof(AttrNumber));
		return;
	}

	writer->columns = (int) segment->attributes;
	memset(writer->is_given, false, count);
	for (int i = 0; i < writer->columns; i++)
	{
		uint32 number = wire_attribute(bytes, segment, i);

		if (number > (uint32) count || (number > 0 && (target->columns[number - 1].is_dropped ||
													   writer->is_given[number - 1])))
			require_well_formed("A segment names an attribute twice, or one that is not stored.");
		if (number > 0)
			writer->is_given[number - 1] = true;
		writer->attributes[i] = (AttrNumber) number;
	}
}

/* The slot for the next row. Its tuple is formed in the memory of rows. */
static TupleTableSlot *
free_slot(Writer *writer)
{
	TupleTableSlot **slot = &writer->new[writer->waiting_inserts];

	if (*slot == NULL)
	{
		MemoryContextSwitchTo(writer_memory);
		*slot = MakeSingleTupleTableSlot(writer->target->description, &TTSOpsHeapTuple);
		(*slot)->tts_mcxt = row_memory;
		MemoryContextSwitchTo(row_memory);
	}
	return ExecClearTuple(*slot);
}

static char *
text_of(const Writer *writer, const WireValue *value)
{
	Identity owner;
	char *text;

	if (value->state == VALUE_TEXT)
		return value_text(value);
	if (!writer->segment->has_large_values)
		require_well_formed("A segment has a large value, and does not say so.");

	/* The fragments are Tidemark's, and hidden from the table's owner. */
	GetUserIdAndSecContext(&owner.user, &owner.context);
	resume_identity(writer->caller);
	text = large_value_text(value);
	resume_identity(owner);
	return text;
}

/* Reads the next row, or only its key. What it does not give is NULL. */
static TupleTableSlot *
read_row(Writer *writer, bool only_key)
{
	TupleTableSlot *row = free_slot(writer);
	int count = writer->target->description->natts;

	require_well_formed(wire_read_row(&writer->in, writer->values, writer->columns));
	memset(row->tts_values, 0, count * sizeof(Datum));
	memset(row->tts_isnull, true, count);
	memset(writer->is_given, false, count);
	for (int i = 0; i < writer->columns; i++)
	{
		const WireValue *value = &writer->values[i];
		int attribute = writer->attributes[i] - 1;
		TargetColumn *column;

		if (attribute < 0)
			continue;
		column = &writer->target->columns[attribute];
		if (only_key && !column->is_key)
			continue;
		if (value->state == VALUE_UNCHANGED)
		{
			if (writer->segment->kind == CHANGE_INSERT || writer->segment->kind == CHANGE_DELETE)
				require_well_formed("An inserted or deleted row lacks a value.");
			continue;
		}
		writer->is_given[attribute] = true;
		if (value->state == VALUE_NULL)
			continue;
		row->tts_values[attribute] = InputFunctionCall(&column->input, text_of(writer, value),
													   column->input_parameter, column->modifier);
		row->tts_isnull[attribute] = false;
	}
	row->tts_tableOid = RelationGetRelid(writer->table);
	return ExecStoreVirtualTuple(row);
}

/* Whether the two rows have the very same bytes in this attribute. */
static bool
is_same(const Writer *writer, TupleTableSlot *a, TupleTableSlot *b, AttrNumber number)
{
	const TargetColumn *column = &writer->target->columns[number - 1];
	bool a_is_null;
	bool b_is_null;
	Datum a_value = slot_getattr(a, number, &a_is_null);
	Datum b_value = slot_getattr(b, number, &b_is_null);

	return a_is_null == b_is_null &&
		   (a_is_null || datumIsEqual(a_value, b_value, column->by_value, column->length));
}

/* Computes a generated column, unless it can keep its value. That one may be TOASTed. */
static void
generate(Writer *writer, TupleTableSlot *row, TupleTableSlot *old, int attribute)
{
	const TargetColumn *column = &writer->target->columns[attribute];
	bool is_stale = old == NULL;
	ListCell *each;
	Datum value;

	foreach (each, column->generated_from)
		is_stale = is_stale || !is_same(writer, row, old, (AttrNumber) lfirst_int(each));
	if (!is_stale)
		return;
	value = ExecEvalExpr(column->generation, writer->expressions, &row->tts_isnull[attribute]);
	if (!row->tts_isnull[attribute])
		row->tts_values[attribute] = datumCopy(value, column->by_value, column->length);
}

/* Gives a row the values that it keeps and those that are generated, and checks it. */
static void
complete_row(Writer *writer, TupleTableSlot *row, TupleTableSlot *old)
{
	const Target *target = writer->target;
	int count = target->description->natts;

	for (int i = 0; i < count && old != NULL; i++)
	{
		if (!writer->is_given[i] && !target->columns[i].is_dropped)
			row->tts_values[i] = slot_getattr(old, i + 1, &row->tts_isnull[i]);
	}

	writer->expressions->ecxt_scantuple = row;
	for (int i = 0; i < count; i++)
	{
		if (target->columns[i].generation != NULL && !writer->is_given[i])
			generate(writer, row, old, i);
		if (row->tts_isnull[i] && target->columns[i].is_required)
			ereport(ERROR, errcode(ERRCODE_NOT_NULL_VIOLATION),
					errmsg("a replicated row has no value for column \"%s\" of \"%s\"",
						   NameStr(TupleDescAttr(target->description, i)->attname),
						   RelationGetRelationName(writer->table)));
	}
	if (!ExecCheck(target->partition_check, writer->expressions))
		ereport(ERROR, errcode(ERRCODE_CHECK_VIOLATION),
				errmsg("a replicated row is outside the bounds of partition \"%s\"",
					   RelationGetRelationName(writer->table)));
}

/* ---------- Indexes ---------- */

static Relation
open_index(Writer *writer, const TargetIndex *index)
{
	Relation *open = &writer->indexes[index - writer->target->indexes];

	if (*open == NULL)
	{
		*open = index_open(index->oid, RowExclusiveLock);
		index->info->ii_Context = writer_memory;
		index->info->ii_AmCache = NULL;
	}
	return *open;
}

static void
form_entry(Writer *writer, const TargetIndex *index, TupleTableSlot *row, Datum *values,
		   bool *is_null)
{
	int expressions = 0;

	writer->expressions->ecxt_scantuple = row;
	for (int i = 0; i < index->info->ii_NumIndexAttrs; i++)
	{
		AttrNumber number = index->info->ii_IndexAttrNumbers[i];

		if (number > 0)
			values[i] = slot_getattr(row, number, &is_null[i]);
		else
			values[i] = ExecEvalExpr(list_nth(index->expressions, expressions++),
									 writer->expressions, &is_null[i]);
	}
}

/* A hint with which a B-tree removes old versions before it splits a page. */
static bool
leaves_entry_unchanged(const Writer *writer, const IndexInfo *info, TupleTableSlot *row,
					   TupleTableSlot *old)
{
	for (int i = 0; i < info->ii_NumIndexKeyAttrs && old != NULL; i++)
	{
		if (info->ii_IndexAttrNumbers[i] > 0 &&
			!is_same(writer, row, old, info->ii_IndexAttrNumbers[i]))
			return false;
	}
	return old != NULL;
}

static void
index_row(Writer *writer, TupleTableSlot *row, TupleTableSlot *old, TU_UpdateIndexes which)
{
	for (int i = 0; i < writer->target->index_count && which != TU_None; i++)
	{
		const TargetIndex *index = &writer->target->indexes[i];
		Datum values[INDEX_MAX_KEYS];
		bool is_null[INDEX_MAX_KEYS];

		writer->expressions->ecxt_scantuple = row;
		if ((which != TU_All && !IsSummarizing(index->info)) ||
			!ExecQual(index->predicate, writer->expressions))
			continue;
		form_entry(writer, index, row, values, is_null);
		index_insert(open_index(writer, index), values, is_null, &row->tts_tid, writer->table,
					 index->info->ii_Unique ? UNIQUE_CHECK_YES : UNIQUE_CHECK_NO,
					 leaves_entry_unchanged(writer, index->info, row, old), index->info);
	}
}

/* ---------- Finding an old row ---------- */

/* Begins a search for the rows that the lookup index has under this row's entry. */
static void
search_index(Writer *writer, TupleTableSlot *row)
{
	const TargetIndex *index = writer->target->lookup;
	ScanKey keys = writer->target->scan_keys;
	int count = index->info->ii_NumIndexKeyAttrs;
	Datum values[INDEX_MAX_KEYS] = {0};
	bool is_null[INDEX_MAX_KEYS] = {false};

	form_entry(writer, index, row, values, is_null);
	for (int i = 0; i < count; i++)
	{
		if (is_null[i])
			require_well_formed("A row lacks a value of its key.");
		keys[i].sk_argument = values[i];
	}

	MemoryContextSwitchTo(writer_memory);
	if (writer->index_scan == NULL)
		writer->index_scan = index_beginscan(writer->table, open_index(writer, index), SnapshotSelf,
#if PG_VERSION_NUM >= 180000
											 NULL,
#endif
											 count, 0);
	index_rescan(writer->index_scan, keys, count, NULL, 0);
	MemoryContextSwitchTo(row_memory);
}

/* A scan may allocate what it keeps. Backward, a key's newest version usually comes first. */
static bool
fetch_old(Writer *writer)
{
	bool found;

	MemoryContextSwitchTo(writer_memory);
	if (writer->table_scan != NULL)
		found = table_scan_getnextslot(writer->table_scan, ForwardScanDirection, writer->old);
	else
		found = index_getnext_slot(writer->index_scan, BackwardScanDirection, writer->old);
	MemoryContextSwitchTo(row_memory);
	return found;
}

static void
report_missing_row(const Writer *writer)
{
	ereport(ERROR, errcode(ERRCODE_MISSING_ROW),
			errmsg("a row is missing from \"%s\"", RelationGetRelationName(writer->table)),
			errdetail("The source has updated or deleted a row that the replica does not have."));
}

static bool
is_from_this_job(const Writer *writer)
{
	HeapTupleHeader header = ExecFetchSlotHeapTuple(writer->old, false, NULL)->t_data;

	return (header->t_infomask & HEAP_COMBOCID) == 0 &&
		   HeapTupleHeaderGetRawCommandId(header) == writer->command &&
		   TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(header));
}

static void
find_by_key(Writer *writer, TupleTableSlot *row)
{
	if (!writer->target->has_key)
		require_well_formed("A table without a key can only take inserts and deletes.");
	search_index(writer, row);
	if (!fetch_old(writer))
		report_missing_row(writer);
	if (is_from_this_job(writer) ||
		(writer->shared_task != NULL &&
		 !claim_row(writer->job, writer->shared_task, &writer->old->tts_tid)))
		ereport(ERROR, errcode(ERRCODE_ROW_NAMED_TWICE),
				errmsg("a job changes one row of \"%s\" twice",
					   RelationGetRelationName(writer->table)));
}

/* Whether the old row prints as this one does. Not every type has equality, and 1.0 is not 1.00. */
static bool
prints_like_old(const Writer *writer, TupleTableSlot *row)
{
	for (int i = 0; i < writer->target->description->natts; i++)
	{
		Oid output;
		bool is_varlena;

		if (!writer->is_given[i] || is_same(writer, row, writer->old, (AttrNumber) (i + 1)))
			continue;
		if (row->tts_isnull[i] || writer->old->tts_isnull[i])
			return false;
		getTypeOutputInfo(TupleDescAttr(writer->target->description, i)->atttypid, &output,
						  &is_varlena);
		if (strcmp(OidOutputFunctionCall(output, row->tts_values[i]),
				   OidOutputFunctionCall(output, writer->old->tts_values[i])) != 0)
			return false;
	}
	return true;
}

static void
search_keyless(Writer *writer, TupleTableSlot *row)
{
	if (writer->target->lookup != NULL)
	{
		search_index(writer, row);
		return;
	}
	MemoryContextSwitchTo(writer_memory);
	if (writer->table_scan == NULL)
		writer->table_scan = table_beginscan(writer->table, SnapshotSelf, 0, NULL);
	else
		table_rescan(writer->table_scan, NULL);
	MemoryContextSwitchTo(row_memory);
}

/*
 * Finds any row with these values. For a run of equal rows the search goes on where it was, or it
 * would pass all that it has deleted again each time.
 */
static void
find_by_values(Writer *writer, TupleTableSlot *row, bool repeats_last)
{
	MemoryContext comparison =
		AllocSetContextCreate(row_memory, "Tidemark's comparison", ALLOCSET_SMALL_SIZES);
	bool found = false;

	if (!repeats_last)
		search_keyless(writer, row);
	while (!found)
	{
		CHECK_FOR_INTERRUPTS();
		if (!fetch_old(writer))
			report_missing_row(writer);
		MemoryContextSwitchTo(comparison);
		found = prints_like_old(writer, row);
		MemoryContextSwitchTo(row_memory);
		MemoryContextReset(comparison);
	}
	MemoryContextDelete(comparison);
}

/*
 * Asks the kernel for the pages of the segment's old rows, so that the disk reads many at once.
 * That takes a second search of the index for each.
 */
static void
read_ahead(Writer *writer)
{
	for (uint32 i = 0; i < writer->segment->rows; i++)
	{
		ItemPointer place;

		CHECK_FOR_INTERRUPTS();
		search_index(writer, read_row(writer, true));
		MemoryContextSwitchTo(writer_memory);
		place = index_getnext_tid(writer->index_scan, BackwardScanDirection);
		if (place != NULL)
			PrefetchBuffer(writer->table, MAIN_FORKNUM, ItemPointerGetBlockNumber(place));
		MemoryContextSwitchTo(row_memory);
		MemoryContextReset(row_memory);
	}
}

/* Decides whether the next tasks of this table read ahead. */
static void
judge_coldness(Target *target, uint64 old_rows, int64 blocks_read, TimestampTz began)
{
	if (target->cold_tasks > 0)
		target->cold_tasks--;
	else if (target->has_key && old_rows > 1 && blocks_read * 8 >= (int64) old_rows &&
			 GetCurrentTimestamp() - began >= blocks_read * DISK_MICROSECONDS)
		target->cold_tasks = COLD_TASKS;
}

/* ---------- Changing rows ---------- */

static void
require_done(const Writer *writer, TM_Result result)
{
	if (result != TM_Ok)
		ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				errmsg("another transaction has changed a row of \"%s\"",
					   RelationGetRelationName(writer->table)));
}

static void
delete_old(Writer *writer)
{
	TM_FailureData failure;

	require_done(writer,
				 table_tuple_delete(writer->table, &writer->old->tts_tid, writer->command,
									InvalidSnapshot, InvalidSnapshot, true, &failure, false));
}

/* Returns the indexes that need an entry for the new version. */
static TU_UpdateIndexes
replace_old(Writer *writer, TupleTableSlot *row)
{
	TM_FailureData failure;
	LockTupleMode lock;
	TU_UpdateIndexes indexes;

	complete_row(writer, row, writer->old);
	require_done(writer, table_tuple_update(writer->table, &writer->old->tts_tid, row,
											writer->command, InvalidSnapshot, InvalidSnapshot, true,
											&failure, &lock, &indexes));
	return indexes;
}

static void
move_row(Writer *writer)
{
	MovedRow *moved = MemoryContextAlloc(writer_memory, sizeof(MovedRow));
	TupleTableSlot *row;

	find_by_key(writer, read_row(writer, true));
	row = read_row(writer, false);
	moved->indexes = replace_old(writer, row);
	moved->place = row->tts_tid;

	MemoryContextSwitchTo(writer_memory);
	writer->moved = lappend(writer->moved, moved);
	MemoryContextSwitchTo(row_memory);
}

/* Writes the inserts that wait, and frees the memory of all rows so far. */
static void
flush_rows(Writer *writer)
{
	if (writer->waiting_inserts == 1)
		table_tuple_insert(writer->table, writer->new[0], writer->command, 0, NULL);
	else if (writer->waiting_inserts > 1)
		table_multi_insert(writer->table, writer->new, writer->waiting_inserts, writer->command, 0,
						   NULL);
	for (int i = 0; i < writer->waiting_inserts; i++)
		index_row(writer, writer->new[i], NULL, TU_All);
	writer->waiting_inserts = 0;

	for (int i = 0; i < INSERTS_AT_ONCE && writer->new[i] != NULL; i++)
		ExecClearTuple(writer->new[i]);
	MemoryContextReset(row_memory);
}

static void
index_moved_rows(Writer *writer)
{
	ListCell *each;

	foreach (each, writer->moved)
	{
		MovedRow *moved = lfirst(each);

		CHECK_FOR_INTERRUPTS();
		if (!table_tuple_fetch_row_version(writer->table, &moved->place, SnapshotAny, writer->old))
			elog(ERROR, "could not find a row that has just been moved");
		index_row(writer, writer->old, NULL, moved->indexes);
		flush_rows(writer);
	}
	writer->moved = NIL;
}

/* "last" is where the segment's previous row began, or else where this one does. */
static void
write_row(Writer *writer, uint32 last)
{
	uint32 at = writer->in.at;
	TupleTableSlot *row;

	switch (writer->segment->kind)
	{
		case CHANGE_DELETE:
			row = read_row(writer, writer->target->has_key);
			if (writer->target->has_key)
				find_by_key(writer, row);
			else
				find_by_values(writer, row,
							   writer->in.at - at == at - last &&
								   memcmp(writer->in.job + at, writer->in.job + last, at - last) ==
									   0);
			delete_old(writer);
			break;
		case CHANGE_UPDATE:
			row = read_row(writer, false);
			find_by_key(writer, row);
			index_row(writer, row, writer->old, replace_old(writer, row));
			break;
		case CHANGE_MOVE:
			move_row(writer);
			break;
		case CHANGE_INSERT:
			complete_row(writer, read_row(writer, false), NULL);
			writer->waiting_inserts++;
			break;
	}
}

static void
write_segment(Writer *writer)
{
	uint32 flushed_at = writer->in.at;
	uint32 last = writer->in.at;

	for (uint32 i = 0; i < writer->segment->rows; i++)
	{
		uint32 at = writer->in.at;

		CHECK_FOR_INTERRUPTS();
		write_row(writer, last);
		last = at;
		if (writer->waiting_inserts == 0 || writer->waiting_inserts == INSERTS_AT_ONCE ||
			writer->in.at - flushed_at >= BYTES_AT_ONCE || writer->segment->has_large_values)
		{
			flush_rows(writer);
			flushed_at = writer->in.at;
		}
	}
	if (writer->in.at != writer->in.end)
		require_well_formed("A segment has more rows than it says.");
	flush_rows(writer);
}

static void
open_writer(Writer *writer, const Segment *segments, uint32 count)
{
	Target *target;
	Size columns;

	writer->table = table_open(segments->table, RowExclusiveLock);
	writer->target = target = get_target(segments->table);
	writer->command = GetCurrentCommandId(true);

	/* An error may have left anything in them. */
	if (writer_memory == NULL)
	{
		row_memory = AllocSetContextCreate(TopMemoryContext, "Tidemark's rows", BYTES_AT_ONCE,
										   BYTES_AT_ONCE, ALLOCSET_DEFAULT_MAXSIZE);
		writer_memory = AllocSetContextCreate(TopMemoryContext, "Tidemark's writer", BYTES_AT_ONCE,
											  BYTES_AT_ONCE, ALLOCSET_DEFAULT_MAXSIZE);
	}
	MemoryContextReset(row_memory);
	MemoryContextReset(writer_memory);

	columns = target->description->natts;
	for (uint32 i = 0; i < count; i++)
		columns = Max(columns, segments[i].attributes);

	MemoryContextSwitchTo(writer_memory);
	writer->attributes = palloc(columns * sizeof(AttrNumber));
	writer->values = palloc(columns * sizeof(WireValue));
	writer->is_given = palloc(columns * sizeof(bool));
	writer->indexes = palloc0(target->index_count * sizeof(Relation));
	writer->old = MakeSingleTupleTableSlot(target->description, &TTSOpsBufferHeapTuple);
	writer->expressions = makeNode(ExprContext);
	writer->expressions->ecxt_per_query_memory = target->memory;
	writer->expressions->ecxt_per_tuple_memory = row_memory;
	MemoryContextSwitchTo(row_memory);
}

/* The leader keeps its lock on the table. Releasing these keeps all others on the fast path. */
static void
close_writer(Writer *writer)
{
	MemoryContextSwitchTo(writer_memory);
	ReScanExprContext(writer->expressions);
	ExecClearTuple(writer->old);
	if (writer->index_scan != NULL)
		index_endscan(writer->index_scan);
	if (writer->table_scan != NULL)
		table_endscan(writer->table_scan);
	for (int i = 0; i < writer->target->index_count; i++)
	{
		if (writer->indexes[i] == NULL)
			continue;
#if PG_VERSION_NUM >= 170000
		index_insert_cleanup(writer->indexes[i], writer->target->indexes[i].info);
#endif
		index_close(writer->indexes[i], RowExclusiveLock);
	}
	table_close(writer->table, RowExclusiveLock);
}

/*
 * Writes segments of one table, which are sorted by kind. If other workers write that table too,
 * "shared_task" is the task that they make up.
 */
void
write_segments(const char *bytes, const Segment *segments, uint32 count, Job *job,
			   const Task *shared_task)
{
	MemoryContext caller = CurrentMemoryContext;
	Writer writer = {.job = job, .shared_task = shared_task};
	int64 blocks_before = pgBufferUsage.shared_blks_read;
	TimestampTz began = GetCurrentTimestamp();
	uint64 old_rows = 0;
	int nest_level;

	name_table_in_errors(segments->table);
	open_writer(&writer, segments, count);
	writer.caller = become_owner(writer.target->owner);
	nest_level = NewGUCNestLevel();

	for (uint32 i = 0; i < count && segments[i].kind <= CHANGE_UPDATE; i++)
	{
		old_rows += segments[i].rows;
		if (writer.target->cold_tasks == 0)
			continue;
		begin_segment(&writer, bytes, &segments[i]);
		read_ahead(&writer);
	}

	for (uint32 i = 0; i < count; i++)
	{
		begin_segment(&writer, bytes, &segments[i]);
		write_segment(&writer);
		if (i + 1 == count || segments[i + 1].kind != CHANGE_MOVE)
			index_moved_rows(&writer);
	}
	close_writer(&writer);
	judge_coldness(writer.target, old_rows, pgBufferUsage.shared_blks_read - blocks_before, began);

	/* Whatever users' code has set ends here. */
	AtEOXact_GUC(false, nest_level);
	resume_identity(writer.caller);
	MemoryContextSwitchTo(caller);
	name_table_in_errors(InvalidOid);
}
