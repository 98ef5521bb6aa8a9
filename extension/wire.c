/*
 * wire.c
 *	  Reads the segments and rows of a job.
 *
 * A job is a run of segments. All numbers are big-endian and have no sign.
 *
 *	int32	the bytes of its rows
 *	int32	the table's OID
 *	int32	the number of changes
 *	int8	their kind: 'D', 'U', 'M' (an update that changes the key) or 'I'
 *	int8	1 if a row refers to a large value, else 0
 *	int16	n, and then n times int16: the attribute that each column goes to, or 0
 *	rows	one for each change, and two for an 'M': the old key and the new row
 *
 * A row is pgoutput's TupleData: an int16 count, then for each column 'n', 'u', or 't' with an
 * int32 length and the text. Tidemark adds 'L', whose text is the int32 length of a large value
 * followed by its name.
 *
 * This is the only code that follows lengths in the input. It uses nothing of PostgreSQL, so that
 * test/fuzz_wire.c can run it under the sanitizers.
 */
#include "wire.h"

#define SEGMENT_HEADER_BYTES 16
#define ROW_HEADER_BYTES 2

static bool
has(const WireReader *in, uint32_t bytes)
{
	return bytes <= in->end - in->at;
}

/* The caller has checked that the bytes are there. */
static inline uint32_t
take(WireReader *in, int bytes)
{
	uint32_t number = 0;

	for (int i = 0; i < bytes; i++)
		number = number << 8 | (unsigned char) in->job[in->at + i];
	in->at += bytes;
	return number;
}

const char *
wire_read_segment(WireReader *in, Segment *segment)
{
	uint32_t bytes;
	uint32_t flags;

	if (!has(in, SEGMENT_HEADER_BYTES))
		return "The job ends within a segment's header.";
	bytes = take(in, 4);
	segment->table = take(in, 4);
	segment->rows = take(in, 4);
	switch (take(in, 1))
	{
		case 'D':
			segment->kind = CHANGE_DELETE;
			break;
		case 'U':
			segment->kind = CHANGE_UPDATE;
			break;
		case 'M':
			segment->kind = CHANGE_MOVE;
			break;
		case 'I':
			segment->kind = CHANGE_INSERT;
			break;
		default:
			return "A segment is of an unknown kind.";
	}
	flags = take(in, 1);
	if (flags > 1)
		return "A segment has an unknown flag.";
	segment->has_large_values = flags == 1;

	segment->attributes = take(in, 2);
	if (segment->attributes > WIRE_MAX_COLUMNS)
		return "A segment has more columns than a table can have.";
	if (!has(in, segment->attributes * 2))
		return "The job ends within a segment's attributes.";
	segment->map_at = in->at;
	in->at += segment->attributes * 2;

	if (!has(in, bytes))
		return "The job ends within a segment's rows.";
	/* Memory is set aside by the number of rows, so that must not exceed what the bytes allow. */
	if (segment->rows == 0 || segment->rows > bytes / ROW_HEADER_BYTES)
		return "A segment's number of rows does not fit its length.";
	segment->rows_at = in->at;
	in->at += bytes;
	segment->end = in->at;
	return NULL;
}

uint32_t
wire_attribute(const char *job, const Segment *segment, uint32_t column)
{
	WireReader in = {job, segment->map_at + column * 2, segment->rows_at};

	return take(&in, 2);
}

static const char *
read_bytes(WireReader *in, WireValue *value)
{
	if (!has(in, 4))
		return "A segment ends within the length of a value.";
	value->length = take(in, 4);
	if (!has(in, value->length))
		return "A segment ends within a value.";
	if (value->state == VALUE_LARGE)
	{
		if (value->length < 4)
			return "A large value has no length.";
		value->large_length = take(in, 4);
		value->length -= 4;
	}
	value->bytes = in->job + in->at;
	in->at += value->length;
	return NULL;
}

/* Reads a row, which must have this many columns. */
const char *
wire_read_row(WireReader *in, WireValue *values, uint32_t columns)
{
	if (!has(in, ROW_HEADER_BYTES))
		return "A segment has fewer rows than it says.";
	if (take(in, ROW_HEADER_BYTES) != columns)
		return "A row has another number of columns than its table.";

	for (WireValue *value = values; value < values + columns; value++)
	{
		uint32_t state;

		if (!has(in, 1))
			return "A segment ends within a row.";
		state = take(in, 1);
		*value = (WireValue){.state = (ValueState) state};
		if (state == VALUE_TEXT || state == VALUE_LARGE)
		{
			const char *flaw = read_bytes(in, value);

			if (flaw != NULL)
				return flaw;
		}
		else if (state != VALUE_NULL && state != VALUE_UNCHANGED)
			return "A column is in an unknown state.";
	}
	return NULL;
}
