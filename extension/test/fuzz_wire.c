/*
 * fuzz_wire.c
 *	  Feeds wire.c with random jobs, whole and damaged. It is built with the sanitizers.
 *
 *	fuzz_wire ROUNDS SEED
 *
 * A whole job must be read back as it was made. A damaged one may be read or refused. Each lies in
 * memory of its exact size, and every byte that the parser points to is touched, so a length that
 * it follows too far is found.
 */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "../wire.h"

#define MAX_BYTES 16384
#define COLUMNS 3

static unsigned char made[MAX_BYTES];
static uint32_t size;
static uint64_t random_state;

static uint32_t
random_below(uint32_t bound)
{
	random_state = random_state * 6364136223846793005U + 1442695040888963407U;
	return (uint32_t) (random_state >> 32) % bound;
}

static void
put_at(uint32_t at, uint32_t number, uint32_t bytes)
{
	for (uint32_t i = 0; i < bytes; i++)
		made[at + i] = (unsigned char) (number >> 8 * (bytes - 1 - i));
}

static uint32_t
put(uint32_t number, uint32_t bytes)
{
	put_at(size, number, bytes);
	size += bytes;
	return number;
}

/* This and make_segment() return the sum that read_job() must find. */
static uint64_t
make_row(void)
{
	uint64_t sum = 0;

	put(COLUMNS, 2);
	for (int i = 0; i < COLUMNS; i++)
	{
		uint32_t state = put((uint32_t) "ttnuL"[random_below(5)], 1);
		uint32_t length = random_below(12);

		sum += state;
		if (state == 'n' || state == 'u')
			continue;
		put(state == 'L' ? length + 4 : length, 4);
		if (state == 'L')
			sum += put(random_below(1 << 30), 4);
		while (length-- > 0)
			sum += put(random_below(256), 1);
	}
	return sum;
}

static uint64_t
make_segment(void)
{
	uint32_t start = size;
	uint32_t rows = 1 + random_below(4);
	uint32_t kind = random_below(4);
	uint64_t sum = kind;
	uint32_t rows_at;

	put(0, 4);
	sum += put(random_below(UINT32_MAX), 4);
	put(rows, 4);
	put((uint32_t) "DUMI"[kind], 1);
	sum += put(random_below(2), 1);
	for (uint32_t left = put(random_below(2) * COLUMNS, 2); left > 0; left--)
		sum += put(random_below(1 << 16), 2);
	rows_at = size;
	for (rows *= kind == CHANGE_MOVE ? 2 : 1; rows > 0; rows--)
		sum += make_row();
	put_at(start, size - rows_at, 4);
	return sum;
}

static void
damage(void)
{
	static const uint32_t edges[] = {
		0, 1, 3, 4, 1600, 1601, INT32_MAX, 1U << 31, UINT32_MAX - 3, UINT32_MAX, 't', 'L'};
	uint32_t bytes = 1U << random_below(3);
	uint32_t at;

	if (size < bytes)
		return;
	at = random_below(size - bytes + 1);
	switch (random_below(4))
	{
		case 0:
			size = at;
			break;
		case 1:
			made[at] = (unsigned char) (made[at] + random_below(9) - 4);
			break;
		default:
			put_at(at, edges[random_below(sizeof edges / sizeof *edges)], bytes);
	}
}

static bool
read_rows(const char *job, const Segment *segment, uint64_t *sum)
{
	WireReader in = {job, segment->rows_at, segment->end};
	uint64_t rows = (uint64_t) segment->rows * (segment->kind == CHANGE_MOVE ? 2 : 1);
	WireValue values[COLUMNS];

	for (; rows > 0; rows--)
	{
		if (wire_read_row(&in, values, COLUMNS) != NULL)
			return false;
		if (in.at > in.end)
			abort();
		for (const WireValue *value = values; value < values + COLUMNS; value++)
		{
			*sum += (uint64_t) value->state + value->large_length;
			for (uint32_t i = 0; i < value->length; i++)
				*sum += (unsigned char) value->bytes[i];
		}
	}
	return in.at == in.end;
}

static bool
read_job(uint64_t *sum)
{
	char *job = memcpy(malloc(size > 0 ? size : 1), made, size);
	WireReader in = {job, 0, size};
	bool is_whole = true;

	while (is_whole && in.at < in.end)
	{
		Segment segment;

		is_whole = wire_read_segment(&in, &segment) == NULL;
		if (!is_whole)
			break;
		if (segment.end > size || segment.rows > size || segment.attributes > WIRE_MAX_COLUMNS)
			abort();
		*sum += (uint64_t) segment.table + segment.kind + segment.has_large_values;
		for (uint32_t i = 0; i < segment.attributes; i++)
			*sum += wire_attribute(job, &segment, i);
		is_whole = read_rows(job, &segment, sum);
	}
	free(job);
	return is_whole;
}

int
main(int count, char **arguments)
{
	long rounds = count == 3 ? strtol(arguments[1], NULL, 10) : 0;
	long refused = 0;

	if (rounds <= 0)
	{
		fputs("usage: fuzz_wire ROUNDS SEED\n", stderr);
		return 2;
	}
	random_state = strtoull(arguments[2], NULL, 10);
	for (long round = 0; round < rounds; round++)
	{
		uint64_t expected = 0;
		uint64_t found = 0;

		size = 0;
		for (uint32_t left = 1 + random_below(3); left > 0; left--)
			expected += make_segment();
		if (!read_job(&found) || found != expected)
		{
			fprintf(stderr, "the whole job of round %ld was misread\n", round);
			return 1;
		}
		for (uint32_t left = 1 + random_below(3); left > 0; left--)
			damage();
		refused += !read_job(&found);
	}
	printf("%ld whole jobs were read, and %ld damaged ones refused\n", rounds, refused);
	return 0;
}
