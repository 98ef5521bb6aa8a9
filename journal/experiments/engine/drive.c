/* usage: drive URI setup|bench|write|verify|check name=value...
 *
 * sql=1     Tidemark's statements; else the extension's direct path.   undo=1  today's layout; else plain tables
 * group=1   B1, a commit group of connections (record=0: without its one commit record).   group=2  they only commit at once
 * crew=1    B2, one connection and "lanes" workers (helps=0: a worker keeps to its own lane; durable=0: no wait for the disk)
 *           calls=  batches in a transaction (peek=1 reads in between, which breaks a rule).   ddl=1  DDL once a second
 * product=1 with crew=1, the product's extension in place of the prototype (per= its rows_per_worker)
 * raw=1     values as the server stores them.   ahead=1  reads ahead.   most=  transactions in a batch
 * bench: a warm-up; "seconds" with a flush every "tick" microseconds; the same with "tick2"; then "backlog" transactions flat out.
 *        large= rows, a multiple of 20,000, that a second crew inserts in one transaction during the first of those.
 *        hold=1 only keeps an XID open
 * write: goes on from the stored position.   verify: compares with the stream at that position.   check: looks for torn reads */
#define _GNU_SOURCE
#include <endian.h>
#include <libpq-fe.h>
#include <math.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include "batch.h"

#define MOST_LANES 32
#define OPTIONS(X) X(tables, 500) X(accounts, 1000000) X(transfers, 0) X(lanes, 6) X(sql, 0) X(undo, 0) X(group, 0) X(record, 1) X(crew, 0) \
  X(helps, 1) X(durable, 1) X(raw, 0) X(ahead, 0) X(rate, 24000) X(warm, 3) X(seconds, 5) X(tick, 5000) X(tick2, 2000) X(backlog, 400000) \
  X(most, 5000) X(large, 0) X(hold, 0) X(calls, 1) X(peek, 0) X(ddl, 0) X(postmaster, 0) X(product, 0) X(per, 0)
#define FIELD(name, usual) long name;
#define USUAL(name, usual) usual,
static struct { OPTIONS(FIELD) } o = {OPTIONS(USUAL)};
#include "stream.c"

typedef struct { Change row; int kind, to; bool keeps; } Write;
typedef struct {
  PGconn *db;
  int number, queued, expected[8192];
  long next, commits;
  atomic_int position;
  Buffer out;
  Change *changes;
  Write *writes;
  bool prepared[2001][KINDS][2];
  double busy;
} Lane;

static char *uri;
static Lane *lanes[MOST_LANES], *leader;
static struct { int from, to, per_flush, visible, batch_to; double start, tick, *lags, mean_busy, slowest, turn, batches; } phase;
static atomic_int garbage[2001], phase_over, published;
static pthread_barrier_t barrier, all_written;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t moved = PTHREAD_COND_INITIALIZER;
static long group_handle;

static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static void sleep_until(double when) { double left = when - now(); if (left > 0) usleep(left * 1e6); }
static char *f(const char *format, ...) { char *s; va_list a; va_start(a, format); if (vasprintf(&s, format, a) < 0) abort(); return s; }
static void fail(const char *why) { fprintf(stderr, "drive: %s\n", why); exit(1); }
static PGresult *ok(PGresult *r) { if (!r || PQresultStatus(r) == PGRES_FATAL_ERROR) fail(r ? PQresultErrorMessage(r) : "no connection"); return r; }
static void run(PGconn *db, const char *sql) { PQclear(ok(PQexec(db, sql))); }
static long number(PGconn *db, const char *sql) { PGresult *r = ok(PQexec(db, sql)); long n = atol(PQgetvalue(r, 0, 0)); PQclear(r); return n; }
static PGconn *connect_to_server(void) { PGconn *db = PQconnectdb(uri); if (PQstatus(db)) fail(PQerrorMessage(db)); return db; }
static pthread_t start(void *(*work)(void *), void *argument) { pthread_t t; pthread_create(&t, NULL, work, argument); return t; }
static void on_all_lanes(void *(*work)(void *)) {
  pthread_t threads[MOST_LANES];
  for (int i = 0; i < o.lanes; i++) threads[i] = start(work, lanes[i]);
  for (int i = 0; i < o.lanes; i++) pthread_join(threads[i], NULL);
}

/* In the pattern, %1$d is a column's number and %2$s its type. */
static char *columns(Table *t, int from, const char *pattern) {
  char *s = "";
  for (int c = from; c < t->columns; c++) s = f("%s%s%s", s, c > from ? ", " : "", f(pattern, c, SQL_TYPE[t->type[c]]));
  return s;
}

/* ---- Tidemark's statements (WriteSql), and the same without undo */

static char *statement(int n, int kind, bool keeps) {
  Table *t = &tables[n];
  char *names = columns(t, 0, "c%1$d"), *values = "", *set = "", *rows = f("unnest($1::text[]::w%d[]) n", n), *change;
  char *match = f("t.ctid = (SELECT s.ctid FROM t%d s WHERE s.c0 >= n.c0 AND s.c0 <= n.c0 ORDER BY s.c0 DESC LIMIT 1)", n);
  for (int c = 0; c < t->columns; c++) {
    char *stored = kind == PASSING ? f("(SELECT s.c%d FROM t%d s WHERE s.c0 = n.c0)", c, n) : f("t.c%d", c);
    char *v = keeps && c == t->document ? f("CASE WHEN %d = ANY (n._tm_kept) THEN %s ELSE n.c%d END", c, stored, c) : f("n.c%d", c);
    values = f("%s%s%s", values, c ? ", " : "", v);
    if (c) set = f("%s%sc%d = %s", set, c > 1 ? ", " : "", c, v);
  }
  if (kind == PASSING) return f("INSERT INTO u%d (%s, _tm_from, _tm_to) SELECT %s, n._tm_from, n._tm_to FROM %s", n, names, values, rows);
  if (kind == INSERTED) return f("INSERT INTO t%d (%s%s) SELECT %s%s FROM %s", n, names, o.undo ? ", _tm_from" : "", values, o.undo ? ", n._tm_from" : "", rows);
  change = kind == DELETED ? f("DELETE FROM t%d t USING %s WHERE %s", n, rows, match)
                           : f("UPDATE t%d t SET %s%s FROM %s WHERE %s", n, set, o.undo ? ", _tm_from = n._tm_from" : "", rows, match);
  if (!o.undo) return change;
  return f("WITH gone AS (%s RETURNING %s, %s._tm_from, n._tm_to) INSERT INTO u%d (%s, _tm_from, _tm_to) SELECT * FROM gone", change,
           columns(t, 0, kind == DELETED ? "t.c%1$d" : "old.c%1$d"), kind == DELETED ? "t" : "old", n, names);
}

static void send_prepared(Lane *l, const char *name, int count, const char **values, int *sizes, int *binary, int expected) {
  if (PQpipelineStatus(l->db) == PQ_PIPELINE_OFF) PQenterPipelineMode(l->db);
  if (!PQsendQueryPrepared(l->db, name, count, values, sizes, binary, 0)) fail(PQerrorMessage(l->db));
  l->expected[l->queued++] = expected;
}

static void await(Lane *l) {
  for (int i = 0; i <= l->queued; i++) {
    PGresult *r = ok(PQgetResult(l->db));
    double mean, slowest;
    if (i < l->queued && l->expected[i] >= 0 && atoi(PQcmdTuples(r)) != l->expected[i]) fail("a statement did not find its rows");
    if (l == leader && PQntuples(r) && sscanf(PQgetvalue(r, 0, 0), "(%lf,%lf)", &mean, &slowest) == 2) phase.mean_busy += mean, phase.slowest += slowest;
    PQclear(r);
    if (i < l->queued) PQgetResult(l->db);
  }
  l->queued = 0;
  PQexitPipelineMode(l->db);
}
static void flush(Lane *l) { if (l->queued) PQpipelineSync(l->db), await(l); }

static void copy_rows(PGconn *db, Buffer *b, Write *w, int count) {
  Table *t = &tables[w->row.table];
  bool passing = w->kind == PASSING;
  b->at = b->start + sprintf(b->start, "COPY %c%d (", passing ? 'u' : 't', w->row.table);
  for (int c = 0; c < t->columns; c++) b->at += sprintf(b->at, "%sc%d", c ? ", " : "", c);
  sprintf(b->at, "%s%s) FROM STDIN", o.undo ? ", _tm_from" : "", passing ? ", _tm_to" : "");
  run(db, b->start);
  for (b->at = b->start; count--; w++) {
    for (int c = 0; c < t->columns; c++) {
      if (c) text(b, "\t");
      is_null(t->type[c], w->row.id) ? text(b, "\\N") : value(b, t->type[c], &w->row, false, "\"");
    }
    if (o.undo) text(b, "\t"), digits(b, w->row.stamp, 1);
    if (passing) text(b, "\t"), digits(b, w->to, 1);
    text(b, "\n");
  }
  PQputCopyData(db, b->start, b->at - b->start);
  PQputCopyEnd(db, NULL);
  for (PGresult *r; (r = PQgetResult(db));) PQclear(ok(r));
}

static bool any_keeps(Write *w, int count) { while (count--) if (w++->keeps) return true; return false; }
static bool goes_by_copy(Write *w, int count) { return count >= 200 && (w->kind == INSERTED || w->kind == PASSING) && !any_keeps(w, count); }

static void send_rows(Lane *l, Write *w, int count) {
  int n = w->row.table, kind = w->kind, keeps = any_keeps(w, count);
  Table *t = &tables[n];
  Buffer *b = &l->out;
  char name[32];
  sprintf(name, "%d.%d.%d", n, kind, keeps);
  if (!l->prepared[n][kind][keeps]) {
    if (PQpipelineStatus(l->db) == PQ_PIPELINE_OFF) PQenterPipelineMode(l->db);
    l->prepared[n][kind][keeps] = PQsendPrepare(l->db, name, statement(n, kind, keeps), 0, NULL);
    l->expected[l->queued++] = -1;
  }
  b->at = b->start;
  put32(b, htobe32(1)), put32(b, 0), put32(b, htobe32(25)), put32(b, htobe32(count)), put32(b, htobe32(1));
  for (int i = 0; i < count; i++, w++) {
    char *from = b->at += 4;
    for (int c = 0; c < t->columns; c++) {
      text(b, c ? "," : "(");
      if (c && (kind == DELETED || is_null(t->type[c], w->row.id) || (w->keeps && c == t->document))) continue;
      text(b, "\""), value(b, t->type[c], &w->row, false, "\"\""), text(b, "\"");
    }
    if (o.undo) text(b, ","), digits(b, w->row.stamp, 1), text(b, ","), digits(b, w->to, 1);
    text(b, ",");
    if (w->keeps) text(b, "{"), digits(b, t->document, 1), text(b, "}");
    text(b, ")");
    memcpy(from - 4, &(uint32_t){htobe32(b->at - from)}, 4);
  }
  send_prepared(l, name, 1, (const char *[]){b->start}, (int[]){b->at - b->start}, (int[]){1}, count);
}

/* ---- Batches */

static int by_key(const void *x, const void *y) {
  const Change *a = x, *b = y;
  return a->table != b->table ? a->table - b->table : a->id != b->id ? a->id - b->id : a->gain - b->gain;
}
static int by_kind(const void *x, const void *y) {
  const Write *a = x, *b = y;
  return a->row.table != b->row.table ? a->row.table - b->row.table : a->kind != b->kind ? a->kind - b->kind : a->row.id - b->row.id;
}

/* Leaves one write for each key, and for undo the versions in between. */
static int fold(Lane *l, int to) {
  int n = 0, count = 0;
  for (; l->next < stream[l->number].count && stream[l->number].all[l->next].stamp <= to; n++) {
    l->changes[n] = stream[l->number].all[l->next++];
    l->changes[n].gain = n; /* Keeps the order in the sort. */
  }
  qsort(l->changes, n, sizeof(Change), by_key);
  for (Change *first = l->changes, *last, *end = first + n; first < end; first = last + 1) {
    bool existed = first->kind != INSERTED, keeps = existed && tables[first->table].document && has_document(first->id);
    int before = count;
    for (last = first; last + 1 < end && last[1].table == first->table && last[1].id == first->id; last++)
      if (o.undo && last->kind != DELETED && last[1].stamp > last->stamp) l->writes[count++] = (Write){*last, PASSING, last[1].stamp, keeps};
    if (existed) l->writes[count++] = (Write){*last, last->kind == DELETED ? DELETED : UPDATED, first->stamp, keeps && last->kind != DELETED};
    if (o.undo) garbage[first->table] += count - before;
    if (!existed && last->kind != DELETED) l->writes[count++] = (Write){*last, INSERTED};
  }
  qsort(l->writes, count, sizeof(Write), by_kind);
  return count;
}

static void put_big(char *at, uint32_t n) { memcpy(at, &(uint32_t){htobe32(n)}, 4); }

/* As JobEncoder does. */
static void pack_for_product(Buffer *b, Write *w, int count) {
  char *header = NULL;
  for (int rows = 0; count--; w++) {
    Table *t = &tables[w->row.table];
    if (!header || rows == 128 || w[-1].row.table != w->row.table || w[-1].kind != w->kind) {
      header = memset(b->at, 0, 16), b->at += 16, rows = 0;
      put_big(header + 4, t->oid), header[12] = " DUI"[w->kind];
    }
    *b->at++ = 0, *b->at++ = t->columns;
    for (int c = 0; c < t->columns; c++) {
      char *state = b->at++;
      *state = (c && w->kind == DELETED) || is_null(t->type[c], w->row.id) ? 'n' : w->keeps && c == t->document ? 'u' : 't';
      if (*state == 't') b->at += 4, value(b, t->type[c], &w->row, false, "\""), put_big(state + 1, b->at - state - 5);
    }
    put_big(header, b->at - header - 16), put_big(header + 8, ++rows);
  }
}

static void pack(Buffer *b, Write *w, int count, int lane) {
  if (o.product) return pack_for_product(b, w, count);
  Segment *s = NULL;
  for (int previous = -1; count--; previous = w++->row.table) {
    Table *t = &tables[w->row.table];
    if (w->row.table != previous || (o.crew && s->length > 32768)) { /* Short segments let the workers share a hot table. */
      *(s = (Segment *) b->at) = (Segment){0, t->oid, t->undo, lane, (o.raw ? RAW : 0) | (o.ahead ? READ_AHEAD : 0)};
      b->at += sizeof *s;
    }
    s->rows[w->kind]++;
    if (o.undo) put64(b, w->row.stamp), put64(b, w->to);
    for (int c = 0; c < (w->kind == DELETED ? 1 : t->columns); c++) {
      int32_t *length = (int32_t *) b->at;
      b->at += 4;
      if (is_null(t->type[c], w->row.id)) *length = NULL_VALUE;
      else if (w->keeps && c == t->document) *length = UNCHANGED;
      else value(b, t->type[c], &w->row, o.raw, "\""), *length = b->at - (char *) (length + 1), *b->at++ = 0, align(b);
    }
    s->length = b->at - (char *) s;
  }
}

/* Moves the position by compare-and-set. Without sql=1, the same statement writes the batch. */
static void send_move(Lane *l, int to) {
  char from_text[16], to_text[16];
  sprintf(from_text, "%d", l->position), sprintf(to_text, "%d", to);
  send_prepared(l, "move", 3, (const char *[]){from_text, to_text, l->out.start}, (int[]){0, 0, l->out.at - l->out.start}, (int[]){0, 0, 1}, 1);
}

/* What today's batch writes beside its rows: its channels' positions, and the inserted keys. */
static void send_bookkeeping(Lane *l, int to, int count) {
  Buffer *b = &l->out;
  int channels = 40 / o.lanes, inserts = 0;
  char *rows = b->at = b->start, *before, lsn[16];
  for (int i = 0; i < channels; i++)
    b->at += sprintf(b->at, "%c\"(%d,1,%ld,%d,1790000000000000,0,%d,1790000000000000,1234,12345678,%d,1790000000000000,0,0,1,0,0,0,0,0)\"",
                     i ? ',' : '{', l->number * channels + i, l->commits + 1, to, to, to);
  text(b, "}");
  before = ++b->at;
  for (int i = 0; i < channels; i++) b->at += sprintf(b->at, "%c%d", i ? ',' : '{', l->position);
  text(b, "}");
  send_prepared(l, "advance", 2, (const char *[]){rows, before}, NULL, NULL, 1);
  for (int i = 0; i < count; i++) inserts += l->writes[i].kind == INSERTED;
  sprintf(lsn, "%d", to);
  send_prepared(l, "inserted", 2, (const char *[]){lsn, b->start}, (int[]){0, inserts * 8}, (int[]){0, 1}, 1);
  l->commits++;
}

static int run_length(Write *w, Write *end) {
  int n = 1;
  while (w + n < end && w[n].row.table == w->row.table && w[n].kind == w->kind) n++;
  return n;
}

static void write_batch(Lane *l, int to) {
  int count = fold(l, to), n;
  bool block = o.sql || o.group;
  double began = now();
  if (block) send_prepared(l, "begin", 0, NULL, NULL, NULL, -1);
  if (o.undo) send_bookkeeping(l, to, count);
  l->out.at = l->out.start;
  if (!o.sql) pack(&l->out, l->writes, count, l->number);
  if (!o.sql || !o.undo) send_move(l, to);
  for (Write *w = l->writes, *end = w + count; o.sql && w < end; w += n)
    if (!goes_by_copy(w, n = run_length(w, end))) send_rows(l, w, n);
  if (block) flush(l);
  for (Write *w = l->writes, *end = w + count; o.sql && w < end; w += n)
    if (goes_by_copy(w, n = run_length(w, end))) copy_rows(l->db, &l->out, w, n);
  l->busy = now() - began;
  if (o.group == 2) pthread_barrier_wait(&all_written);
  if (block) send_prepared(l, "commit", 0, NULL, NULL, NULL, -1);
  flush(l);
  l->position = to;
}

/* ---- Pace */

static int next_batch_end(int position) {
  int available = phase.to;
  if (phase.tick) {
    sleep_until(phase.start + ((position - phase.from) / phase.per_flush + 1) * phase.tick);
    available = fmax(position + phase.per_flush, phase.from + (int) ((now() - phase.start) / phase.tick) * phase.per_flush);
  }
  return fmin(fmin(available, phase.to), position + o.most);
}

static void now_visible(int position) {
  published = position;
  for (; phase.tick && phase.from + (phase.visible + 1) * phase.per_flush <= position; phase.visible++)
    phase.lags[phase.visible] = now() - phase.start - (phase.visible + 1) * phase.tick;
}

static void *write_alone(void *lane) {
  for (Lane *l = lane; l->position < phase.to;) {
    write_batch(l, next_batch_end(l->position));
    pthread_mutex_lock(&lock), pthread_cond_signal(&moved), pthread_mutex_unlock(&lock);
  }
  return NULL;
}

static int lowest_position(void) {
  int lowest = phase.to;
  for (int i = 0; i < o.lanes; i++) lowest = fmin(lowest, lanes[i]->position);
  return lowest;
}

/* One synchronous commit makes the lanes' work durable, and with undo reveals it. */
static void *publish(void *unused) {
  for (char lsn[16]; published < phase.to; now_visible(atoi(lsn))) {
    pthread_mutex_lock(&lock);
    while (lowest_position() <= published) pthread_cond_wait(&moved, &lock);
    pthread_mutex_unlock(&lock);
    sprintf(lsn, "%d", lowest_position());
    PQclear(ok(PQexecPrepared(leader->db, "publish", 1, (const char *[]){lsn}, NULL, NULL, 0)));
  }
  return NULL;
}

static void *write_in_step(void *lane) {
  for (Lane *l = lane; pthread_barrier_wait(&barrier), phase.batch_to; pthread_barrier_wait(&barrier))
    if (o.group) write_batch(l, phase.batch_to);
    else l->out.at = l->out.start, pack(&l->out, l->writes, fold(l, phase.batch_to), l->number);
  return NULL;
}

static void step(int to) { phase.batch_to = to, pthread_barrier_wait(&barrier); if (to) pthread_barrier_wait(&barrier); }

/* Like a migration and a partition's roll. It is a transaction of its own, in one process. */
static void change_schema(PGconn *db, int n) {
  double began = now();
  run(db, f("SET client_min_messages = error; ALTER TABLE t0 ADD x int DEFAULT 1; ALTER TABLE t0 DROP x;"
            "DROP TABLE IF EXISTS day%d; CREATE TABLE day%d (LIKE t2 INCLUDING ALL)", n - 1, n));
  printf("ddl ms=%.1f\n", (now() - began) * 1e3);
}

static void *lead(void *unused) {
  int call = 0;
  for (Lane *l = leader; l->position < phase.to; now_visible(l->position)) {
    bool is_packed = phase.batch_to > l->position;
    int to = is_packed ? phase.batch_to : next_batch_end(l->position);
    double began = now(), slowest = 0;
    if (o.group == 1) send_prepared(l, "group", 0, NULL, NULL, NULL, 1), PQpipelineSync(l->db);
    if (!is_packed) step(to);
    if (o.crew) {
      l->out.at = l->out.start;
      for (int i = 0; i < o.lanes; i++) bytes(&l->out, lanes[i]->out.start, lanes[i]->out.at - lanes[i]->out.start);
      if (o.calls > 1 && call++ % o.calls == 0) send_prepared(l, "begin", 0, NULL, NULL, NULL, -1);
      send_move(l, to);
      if (o.peek) send_prepared(l, "peek", 0, NULL, NULL, NULL, -1);
      if (o.calls > 1 && (call % o.calls == 0 || to == phase.to)) send_prepared(l, "commit", 0, NULL, NULL, NULL, -1);
      PQpipelineSync(l->db);
      if (!phase.tick && to < phase.to) step(next_batch_end(to));
    }
    if (l->queued) await(l);
    for (int i = 0; o.group && i < o.lanes; i++) phase.mean_busy += lanes[i]->busy / o.lanes, slowest = fmax(slowest, lanes[i]->busy);
    phase.slowest += slowest, phase.turn += now() - began, phase.batches++;
    if (o.ddl && to / o.rate > l->position / o.rate) change_schema(l->db, to / o.rate);
    l->position = to;
  }
  step(0);
  return NULL;
}

/* ---- Beside the stream */

static void *collect(void *db) {
  for (int tenths = 1; !phase_over; tenths++, usleep(100000))
    for (int t = 0; tenths % 10 == 0 && t < o.tables; t++) {
      if (garbage[t] < 2000) continue;
      garbage[t] = 0;
      run(db, f("DELETE FROM u%1$d WHERE _tm_to <= %2$d; DELETE FROM inserted WHERE _tm_to <= %2$d", t, published));
      run(db, f("VACUUM (INDEX_CLEANUP ON, PARALLEL 0) u%d", t));
    }
  return NULL;
}

static void *write_large(void *unused) {
  PGconn *db = connect_to_server();
  Write *rows = calloc(10000, sizeof(Write));
  Buffer b = {malloc(16 << 20)};
  run(db, "BEGIN; SELECT pg_current_xact_id()");
  for (int id = 0; id < o.large; sleep_until(phase.start + (o.seconds - 2.0) * id / o.large)) {
    b.at = b.start;
    for (int lane = 0; lane < 2; lane++) {
      for (int i = 0; i < 10000; i++) rows[i] = (Write){{o.tables, INSERTED, id++}, INSERTED};
      pack(&b, rows, 10000, lane);
    }
    PQclear(ok(PQexecParams(db, "SELECT fan_out($1, 2, true)", 1, NULL, (const char *[]){b.start}, (int[]){b.at - b.start}, (int[]){1}, 0)));
  }
  sleep_until(phase.start + o.seconds - 2);
  double began = now();
  run(db, "COMMIT");
  printf("large open_s=%.1f commit_ms=%.1f\n", began - phase.start, (now() - began) * 1e3);
  PQfinish(db);
  return NULL;
}

static char waits[400];
static void *sample_waits(void *db) {
  run(db, "CREATE TEMP TABLE seen (event text); PREPARE look AS INSERT INTO seen SELECT coalesce(wait_event, 'running') FROM pg_stat_activity "
          "WHERE backend_type IN ('crew worker', 'tidemark worker') OR application_name = 'lane'");
  while (!phase_over) run(db, "EXECUTE look"), usleep(10000);
  PGresult *r = ok(PQexec(db, "SELECT string_agg(event || ':' || share, ',') FROM (SELECT event, round(100 * count(*) / sum(count(*)) OVER ()) share "
                              "FROM seen GROUP BY 1 ORDER BY 2 DESC LIMIT 5) top"));
  snprintf(waits, sizeof waits, " waits=%s", PQgetvalue(r, 0, 0));
  return NULL;
}

/* The seconds of all the server's processes, those that have ended included, but for one. */
static double server_cpu(int except) {
  double sum = 0, nanos;
  long user, system;
  FILE *file = fopen(f("/proc/%ld/stat", o.postmaster), "r"), *one;
  if (!file) return 0;
  if (fscanf(file, "%*d %*s %*s %*d %*d %*d %*d %*d %*d %*d %*d %*d %*d %*d %*d %ld %ld", &user, &system) == 2) sum = (double) (user + system) / sysconf(_SC_CLK_TCK);
  fclose(file);
  file = fopen(f("/proc/%1$ld/task/%1$ld/children", o.postmaster), "r");
  for (int pid; fscanf(file, "%d", &pid) == 1;)
    if (pid != except && (one = fopen(f("/proc/%d/schedstat", pid), "r"))) {
      if (fscanf(one, "%lf", &nanos) == 1) sum += nanos / 1e9;
      fclose(one);
    }
  fclose(file);
  return sum;
}

static int ascending(const void *a, const void *b) { return (*(double *) a > *(double *) b) - (*(double *) a < *(double *) b); }

static void run_phase(const char *name, int transactions, int tick, bool with_large) {
  static PGconn *watcher, *collector;
  if (!transactions) return;
  if (!watcher) run(watcher = connect_to_server(), "SET synchronous_commit = off"), run(collector = connect_to_server(), "SET synchronous_commit = off");
  char *wal_start = PQgetvalue(ok(PQexec(watcher, "SELECT pg_current_wal_insert_lsn()")), 0, 0);
  double cpu = server_cpu(PQbackendPID(watcher)), rows = 0;
  phase = (typeof(phase)){published, published + transactions, o.rate * tick / 1000000, .start = now(), .tick = tick / 1e6, .lags = calloc(transactions, 8)};
  waits[0] = 0;
  phase_over = false;
  pthread_t first = start(o.group || o.crew ? lead : publish, NULL), collecting = o.undo ? start(collect, collector) : 0;
  pthread_t sampling = tick ? 0 : start(sample_waits, watcher), large = with_large ? start(write_large, NULL) : 0;
  on_all_lanes(o.group || o.crew ? write_in_step : write_alone);
  pthread_join(first, NULL);
  double seconds = now() - phase.start;
  phase_over = true;
  if (collecting) pthread_join(collecting, NULL);
  if (large) pthread_join(large, NULL);
  cpu = server_cpu(PQbackendPID(watcher)) - cpu;
  if (sampling) pthread_join(sampling, NULL);
  for (int i = 0; i < o.lanes; i++)
    for (Change *c = stream[i].all; c < stream[i].all + stream[i].count; c++) rows += c->stamp > phase.from && c->stamp <= phase.to;
  printf("%s rows=%.0f k_rows_s=%.0f us=%.1f cores=%.2f", name, rows, rows / seconds / 1e3, cpu / rows * 1e6, cpu / seconds);
  qsort(phase.lags, phase.visible, 8, ascending);
  if (tick) printf(" p50=%.1f p99=%.1f", phase.lags[phase.visible / 2] * 1e3, phase.lags[phase.visible * 99 / 100] * 1e3);
  if (phase.batches) printf(" mean_ms=%.2f slowest_ms=%.2f turn_ms=%.2f", phase.mean_busy / phase.batches * 1e3, phase.slowest / phase.batches * 1e3, phase.turn / phase.batches * 1e3);
  printf("%s from=%s to=%s\n", waits, wal_start, PQgetvalue(ok(PQexec(watcher, "SELECT pg_current_wal_insert_lsn()")), 0, 0));
  fflush(stdout);
}

/* ---- Commands */

static Lane *new_lane(int number) {
  Lane *l = calloc(1, sizeof *l);
  l->db = connect_to_server(), l->number = number, l->out.start = malloc(256 << 20);
  l->changes = malloc(sizeof(Change) << 20), l->writes = malloc(sizeof(Write) << 20);
  return l;
}

static void prepare_to_write(Lane *l) {
  run(l->db, "SET synchronous_commit = off; SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off;"
             "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off; SET enable_memoize = off;"
             "SET max_parallel_workers_per_gather = 0; SET work_mem = '32MB'; SET jit = off");
  if (l == leader || !o.crew) run(l->db, l == leader ? "SET application_name = leader" : "SET application_name = lane");
  if (l == leader && !o.group && o.durable) run(l->db, "SET synchronous_commit = on");
  char *call = o.crew ? f("fan_out($3, %ld, %ld::bool)", o.lanes, o.helps) : o.sql ? "$3::bytea IS NULL" : "apply_batch($3)";
  if (o.product) call = f("tidemark_data.write($3, %ld)", o.lanes), run(l->db, "SET tidemark.writer = on");
  if (o.product && l == leader) run(l->db, f("SELECT tidemark_data.hire(%ld)", o.lanes));
  if (o.per) run(l->db, f("SET tidemark.rows_per_worker = %ld", o.per));
  if (o.group == 1) call = f("%s, join_group(%ld, %d)", call, group_handle, l->number);
  run(l->db, o.undo ? f("PREPARE move(int, int, bytea) AS SELECT %s", call) :
      f("PREPARE move(int, int, bytea) AS WITH moved AS (UPDATE progress SET position = $2 WHERE lane = %d AND position = $1 RETURNING 1) SELECT %s FROM moved", l->number, call));
  ok(PQprepare(l->db, "begin", "BEGIN", 0, NULL)), ok(PQprepare(l->db, "commit", "COMMIT", 0, NULL));
  ok(PQprepare(l->db, "group", f("SELECT commit_group(%ld::bool)", o.record), 0, NULL));
  ok(PQprepare(l->db, "peek", "SELECT sum(c1) FROM t5", 0, NULL));
  ok(PQprepare(l->db, "publish", "UPDATE consistent SET lsn = $1 WHERE one = 1", 0, NULL));
  ok(PQprepare(l->db, "advance", "SELECT advance($1, $2, '250ms')", 0, NULL));
  ok(PQprepare(l->db, "inserted", "INSERT INTO inserted VALUES ($1, $2)", 0, NULL));
  l->position = published;
  while (l->next < stream[l->number].count && stream[l->number].all[l->next].stamp <= published) l->next++;
}

static void prepare_all_to_write(void) {
  PGresult *r = ok(PQexec(leader->db, f("SELECT ('t' || g)::regclass::oid, to_regclass('u' || g)::oid FROM generate_series(0, %ld) g", o.tables)));
  for (int t = 0; t <= o.tables; t++) tables[t].oid = atol(PQgetvalue(r, t, 0)), tables[t].undo = atol(PQgetvalue(r, t, 1));
  if (o.group == 1) group_handle = number(leader->db, f("SELECT create_group(%ld)", o.lanes));
  pthread_barrier_init(&barrier, NULL, o.lanes + 1), pthread_barrier_init(&all_written, NULL, o.lanes);
  prepare_to_write(leader);
  for (int i = 0; i < o.lanes; i++) prepare_to_write(lanes[i]);
}

static void *set_up(void *lane) {
  Lane *l = lane;
  run(l->db, "SET synchronous_commit = off");
  for (int n = l->number; n <= o.tables; n += o.lanes) {
    Table *t = &tables[n];
    char *all = columns(t, 0, "c%1$d %2$s"), *uncompressed = "";
    run(l->db, f("CREATE TYPE w%d AS (%s%s, _tm_kept int2[])", n, all, o.undo ? ", _tm_from int8, _tm_to int8" : ""));
    if (t->document) uncompressed = f(", ALTER c%d SET STORAGE EXTERNAL", t->document);
    if (!o.undo) run(l->db, f("CREATE TABLE t%d (%s) WITH (fillfactor = 85, vacuum_truncate = off, autovacuum_analyze_threshold = 2147483647)", n, all));
    else run(l->db, f("CREATE TABLE v%1$d (_tm_from int8 NOT NULL DEFAULT 0, _tm_to int8 NOT NULL DEFAULT 9223372036854775807, %2$s);"
      "CREATE TABLE t%1$d () INHERITS (v%1$d) WITH (fillfactor = 85, vacuum_truncate = off, autovacuum_analyze_threshold = 2147483647);"
      "CREATE TABLE u%1$d () INHERITS (v%1$d) WITH (vacuum_truncate = off, autovacuum_enabled = off); CREATE INDEX ON u%1$d (c0, _tm_to, _tm_from);"
      "ALTER TABLE t%1$d ADD %3$s; ALTER TABLE u%1$d ADD %3$s%4$s", n, all, "CHECK (current_schema() IS NOT NULL OR refuse_restore()) NOT VALID", uncompressed));
    for (int id = 0, count; id < t->keys; copy_rows(l->db, &l->out, l->writes, count))
      for (count = 0; count < 50000 && id < t->keys; count++) l->writes[count] = (Write){{n, INSERTED, id++}, INSERTED};
    run(l->db, f("ALTER TABLE t%d ADD PRIMARY KEY (c0)", n));
    for (int i = 0; i < t->indexes; i++)
      for (const char *part = o.undo ? "tu" : "t"; *part; part++) run(l->db, f("CREATE INDEX ON %c%d (c%d)", *part, n, t->indexed[i]));
    run(l->db, f("VACUUM ANALYZE t%d", n));
  }
  return NULL;
}

static atomic_long wrong_tables, contents;
static void *verify_tables(void *lane) {
  Lane *l = lane;
  for (int n = l->number; n < o.tables; n += o.lanes) {
    PGresult *r = ok(PQexec(l->db, f("SELECT sum(" CHECKSUM "), sum(hashtext(ROW(%s)::text)) FROM t%d", columns(&tables[n], 0, "c%1$d"), n)));
    wrong_tables += atol(PQgetvalue(r, 0, 0)) != tables[n].sum;
    contents += atol(PQgetvalue(r, 0, 1));
  }
  return NULL;
}

static int verify(void) {
  for (int i = 0; i < o.lanes; i++)
    for (Change *c = stream[i].all; c < stream[i].all + stream[i].count && c->stamp <= published; c++) tables[c->table].sum += c->gain;
  on_all_lanes(verify_tables);
  wrong_tables += number(leader->db, f("SELECT count(*) FROM t%ld", o.tables)) != o.large;
  printf("verified position=%d wrong_tables=%ld hash=%lx\n", published, wrong_tables, contents);
  return wrong_tables > 0;
}

/* The books must balance, and the journal must end at the stored position, which must not go back. */
static void *check(void *lane) {
  static const char *NAMES[] = {"read_committed", "repeatable_read", "parallel_query"};
  Lane *l = lane;
  char *all = "SELECT c1 FROM t0", *end = "(SELECT coalesce(max(c0), 0) FROM t1)", *position = "(SELECT position FROM progress WHERE lane = 0)";
  long reads = 0, torn = 0, states = 0, last = 0;
  for (int t = POSTINGS; t < o.tables; t++) all = f("%s UNION ALL SELECT c1 FROM t%d", all, t);
  if (l->number == 2) run(l->db, "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0");
  run(l->db, f("PREPARE whole AS SELECT (SELECT sum(c1) * 100 FROM (%s) a), %s - %s, %s", all, end, position, position));
  if (l->number == 2 && !strstr(PQgetvalue(ok(PQexec(l->db, "EXPLAIN (FORMAT JSON) EXECUTE whole")), 0, 0), "Gather")) fail("the plan is not parallel");
  for (double until = now() + o.seconds; now() < until; reads++) {
    long off = 0, at;
    if (l->number == 1) {
      run(l->db, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      at = number(l->db, f("SELECT %s", position));
      for (int t = POSTINGS; t < o.tables; t++) off += number(l->db, f("SELECT sum(c1) * 100 FROM t%d", t));
      off = off || number(l->db, f("SELECT %s", end)) != at;
      run(l->db, "COMMIT");
    } else {
      PGresult *r = ok(PQexec(l->db, "EXECUTE whole"));
      off = atol(PQgetvalue(r, 0, 0)) || atol(PQgetvalue(r, 0, 1)), at = atol(PQgetvalue(r, 0, 2));
      PQclear(r);
    }
    torn += off || at < last, states += at != last, last = at;
  }
  printf("%s: %ld torn of %ld reads, in %ld states. ", NAMES[l->number], torn, reads, states);
  return NULL;
}

int main(int count, char **words) {
  if (count < 3) fail("see the head of drive.c");
  char *command = words[2];
  uri = words[1];
  for (int i = 3; i < count; i++) {
    char *key = strsep(&words[i], "=");
#define READ(name, usual) if (!strcmp(key, #name)) o.name = atol(words[i]); else
    OPTIONS(READ) fail(f("%s is no option", key));
  }
  if (o.transfers) o.tables = 14;
  if (!strcmp(command, "check")) o.lanes = 3;
  if (o.lanes > MOST_LANES || o.tables > 2000) fail("too many lanes or tables");
  define_tables();
  leader = new_lane(0);
  for (int i = 0; i < o.lanes; i++) lanes[i] = new_lane(i);
  if (!strcmp(command, "setup")) return on_all_lanes(set_up), 0;
  if (!strcmp(command, "check")) return on_all_lanes(check), puts(""), 0;
  published = number(leader->db, "SELECT position FROM progress WHERE lane = 0");
  if (!strcmp(command, "verify")) return generate(published), verify();
  if (!strcmp(command, "write")) o.warm = o.tick2 = o.backlog = 0;
  generate(published + o.rate * (o.warm + 2 * o.seconds) + o.backlog);
  prepare_all_to_write();
  run_phase("warm", o.rate * o.warm, o.tick, false);
  run_phase(f("%ldms", o.tick / 1000), o.rate * o.seconds, o.tick, o.large || o.hold);
  run_phase(f("%ldms", o.tick2 / 1000), o.tick2 ? o.rate * o.seconds : 0, o.tick2, false);
  run_phase("flat", o.backlog, 0, false);
  return verify();
}
