package tidemark.node.io.sequence;

import com.google.common.base.Joiner;
import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.capture.SequenceLeaps.Seen;
import tidemark.core.log.Lsn;
import tidemark.core.log.XidSnapshot;
import tidemark.core.schema.SequenceMark.Kind;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;

/**
 * Reads where the source's WAL ends, and in the same round trip where its sequences stand after
 * that. It lists them again only when they have changed.
 */
public final class SequenceLook {
  /** Each is locked until its transaction ends, and the server's table of locks is small. */
  private static final int SEQUENCES_PER_TRANSACTION = 1000;

  /** Ends an implicit transaction. An error elsewhere in the script leaves none to roll back. */
  private static final String NEXT_TRANSACTION = "; BEGIN; COMMIT; ";

  /**
   * The session keeps each transaction's OIDs in a setting. The driver sends a whole script before
   * it reads any answer, so with long parameters both sides could wait for room to write.
   */
  private static final String KEEP =
      "SELECT count(set_config('tidemark.sequences_' || (place - 1), ids, false))"
          + " FROM unnest(?::text[]) WITH ORDINALITY batch(ids, place)";

  private static final String VALUES =
      "SELECT ARRAY(SELECT %s FROM unnest(current_setting('tidemark.sequences_%d')::int4[]) id)";

  private static final int MAX_TRIES = 3;

  /** A lock's end, or a grant, changes no row of {@code pg_sequence}. */
  private static final long RELIST_NANOS = Duration.ofSeconds(1).toNanos();

  private static final String QUICK_DIGEST =
      "SELECT count(*) || '/' || coalesce(sum(xmin::text::int8 # seqrelid::int8), 0) FROM pg_sequence";

  /**
   * The digest without temporary tables' sequences, which come and go. It takes four times as long.
   */
  private static final String DIGEST =
      QUICK_DIGEST
          + " WHERE NOT EXISTS (SELECT FROM pg_class c WHERE c.oid = seqrelid AND relpersistence = 't')";

  private static final String HEAD =
      """
      SELECT pg_current_wal_flush_lsn()::text, pg_current_snapshot()::text, quick, CASE WHEN quick <> ? THEN (%s) END
      FROM (%s) digest(quick)
      """
          .formatted(DIGEST, QUICK_DIGEST);

  /**
   * One look.
   *
   * @param snapshot it has the sequences that these transactions have made or restarted
   */
  public record Result(Lsn flushed, XidSnapshot snapshot, List<Seen> sequences) {}

  /** Takes the one row of a query. */
  public interface RowTaker {
    void take(ResultSet row) throws SQLException;
  }

  private record Head(Lsn flushed, XidSnapshot snapshot, String digest) {}

  private final Session source;
  private final String lastQuery;
  private final RowTaker lastTaker;
  private final boolean showsUncalled;
  private List<ListedSequence> listed = List.of();

  /** Those that can be read, by transaction. */
  private List<List<Integer>> batches = List.of();

  /** {@link #HEAD}, and then the batches. */
  private String script = HEAD;

  private String listedDigest = "";
  private long listedNanos;

  /** The two digests as they were last computed together. */
  private String quickDigest = "";

  private String digest = "";

  /**
   * The session needs a short {@code lock_timeout}.
   *
   * @param lastQuery the caller's own, which ends each round trip
   */
  public SequenceLook(Session source, String lastQuery, RowTaker lastTaker) throws SQLException {
    this.source = source;
    this.lastQuery = lastQuery;
    this.lastTaker = lastTaker;
    showsUncalled = ListedSequence.showsUncalled(source);
  }

  public Result take() throws SQLException {
    boolean lacksSome = listed.stream().anyMatch(each -> !each.readable() || each.locked());
    if (listedDigest.isEmpty() || (lacksSome && System.nanoTime() - listedNanos > RELIST_NANOS)) {
      list();
    }
    for (int tried = 1; ; tried++) {
      try {
        Map<Integer, Long> values = new HashMap<>();
        Head head = read(values, true);
        if (head.digest().equals(listedDigest)) {
          return result(head, values);
        } else if (tried == MAX_TRIES) {
          break;
        }
      } catch (SQLException e) {
        // One has been locked, dropped or revoked since the listing.
        if (Database.isUnavailable(e)) {
          throw e;
        } else if (tried == MAX_TRIES) {
          break;
        }
      }
      list();
    }
    return afterListing();
  }

  /**
   * A flood of DDL must not keep a look from ending. This takes a round trip for each step, and
   * finds a sequence unknown rather than fail.
   */
  private Result afterListing() throws SQLException {
    Head head = source.first(HEAD, this::head, quickDigest).orElseThrow();
    try (PreparedStatement last = source.connection().prepareStatement(lastQuery)) {
      last.execute();
      lastTaker.take(firstRow(last));
    }
    list();
    Map<Integer, Long> values = new HashMap<>();
    try {
      read(values, false);
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      return new Result(
          head.flushed(),
          head.snapshot(),
          listed.stream()
              .map(each -> new Seen(each.id(), each.options(), Kind.UNKNOWN, 0))
              .toList());
    }
    return result(head, values);
  }

  private void list() throws SQLException {
    String before = source.text(DIGEST);
    List<ListedSequence> found = ListedSequence.on(source);
    keep(
        Lists.partition(
            found.stream()
                .filter(each -> each.readable() && !each.locked())
                .map(ListedSequence::id)
                .toList(),
            SEQUENCES_PER_TRANSACTION));
    listed = found;
    listedDigest = before;
    listedNanos = System.nanoTime();
  }

  private void keep(List<List<Integer>> ids) throws SQLException {
    if (ids.equals(batches)) {
      return;
    }
    source.call(
        KEEP,
        (Object)
            ids.stream()
                .map(batch -> "{" + Joiner.on(',').join(batch) + "}")
                .toArray(String[]::new));
    batches = ids;
    String value =
        showsUncalled
            ? "(pg_get_sequence_data(id::oid)).last_value"
            : "pg_sequence_last_value(id::oid)";
    script =
        HEAD
            + (ids.isEmpty() ? "" : "; ")
            + IntStream.range(0, ids.size())
                .mapToObj(batch -> VALUES.formatted(value, batch))
                .collect(Collectors.joining(NEXT_TRANSACTION));
  }

  private Head read(Map<Integer, Long> values, boolean withLast) throws SQLException {
    String sql = withLast ? script + "; " + lastQuery : script;
    try (PreparedStatement statement = source.connection().prepareStatement(sql)) {
      statement.setString(1, quickDigest);
      statement.execute();
      Head head = head(firstRow(statement));
      for (List<Integer> batch : batches) {
        Long[] read = (Long[]) nextRow(statement).getArray(1).getArray();
        for (int i = 0; i < read.length; i++) {
          if (read[i] != null) {
            values.put(batch.get(i), read[i]);
          }
        }
      }
      if (withLast) {
        lastTaker.take(nextRow(statement));
      }
      return head;
    }
  }

  private static ResultSet nextRow(PreparedStatement statement) throws SQLException {
    while (!statement.getMoreResults()) {
      Verify.verify(statement.getUpdateCount() != -1, "a query has no result");
    }
    return firstRow(statement);
  }

  private static ResultSet firstRow(PreparedStatement statement) throws SQLException {
    ResultSet rows = statement.getResultSet();
    rows.next();
    return rows;
  }

  private Head head(ResultSet row) throws SQLException {
    quickDigest = row.getString(3);
    digest = Objects.requireNonNullElse(row.getString(4), digest);
    return new Head(Lsn.parse(row.getString(1)), XidSnapshot.parse(row.getString(2)), digest);
  }

  private Result result(Head head, Map<Integer, Long> values) {
    List<Seen> seen = new ArrayList<>(listed.size());
    for (ListedSequence each : listed) {
      Long value = values.get(each.id());
      boolean isUncalled = each.readable() && !each.locked() && !showsUncalled && each.hasColumn();
      Kind kind = value != null ? Kind.KNOWN : isUncalled ? Kind.UNCALLED : Kind.UNKNOWN;
      seen.add(new Seen(each.id(), each.options(), kind, value == null ? 0 : value));
    }
    return new Result(head.flushed(), head.snapshot(), seen);
  }
}
