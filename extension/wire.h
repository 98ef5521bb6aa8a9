/*
 * wire.h
 *	  The format of a job. See wire.c.
 */
#ifndef TIDEMARK_WIRE_H
#define TIDEMARK_WIRE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* PostgreSQL's limit on the columns of a table. */
#define WIRE_MAX_COLUMNS 1600

/* In the order in which a table's changes are written. */
typedef enum ChangeKind
{
	CHANGE_DELETE,
	CHANGE_UPDATE,
	CHANGE_MOVE,
	CHANGE_INSERT
} ChangeKind;

/* Changes of one kind to one table. Positions count from the start of the job. */
typedef struct Segment
{
	uint32_t table;
	ChangeKind kind;
	bool has_large_values;
	uint32_t attributes; /* How many the map has; with none, the columns are in order. */
	uint32_t map_at;
	uint32_t rows;
	uint32_t rows_at;
	uint32_t end;
} Segment;

typedef enum ValueState
{
	VALUE_TEXT = 't',
	VALUE_NULL = 'n',
	VALUE_UNCHANGED = 'u',
	VALUE_LARGE = 'L'
} ValueState;

/* One column of a row. For a large value, the bytes are its name. */
typedef struct WireValue
{
	ValueState state;
	uint32_t length;
	uint32_t large_length;
	const char *bytes;
} WireValue;

/* The bytes of a job from "at" to "end" are still to be read. */
typedef struct WireReader
{
	const char *job;
	uint32_t at;
	uint32_t end;
} WireReader;

/* These return NULL, or a sentence that says what is wrong with the input. */
extern const char *wire_read_segment(WireReader *in, Segment *segment);
extern const char *wire_read_row(WireReader *in, WireValue *values, uint32_t columns);

extern uint32_t wire_attribute(const char *job, const Segment *segment, uint32_t column);

#endif
