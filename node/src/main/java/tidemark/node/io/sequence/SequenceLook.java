package tidemark.node.io.sequence;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tidemark.core.capture.SequenceLeaps.Seen;
import tidemark.core.log.Lsn;
import tidemark.core.log.XidSnapshot;
import tidemark.core.schema.SequenceMark.Kind;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;

/**
 * Reads where the source's WAL ends, and in the same query where its sequences stand after that. It
 * lists them again only when they have changed.
 */
public final class SequenceLook {
  /** Each is locked until the query ends, and the server's table of locks is small. */
  private static final int SEQUENCES_PER_QUERY = 1000;

  private static final int MAX_TRIES = 3;

  /** A lock's end, or a grant, changes no row of {@code pg_sequence}. */
  private static final long RELIST_NANOS = Duration.ofSeconds(1).toNanos();

  private static final String QUICK_DIGEST =
      "SELECT count(*) || '/' || coalesce(sum(xmin::text::int8 # seqrelid::int8), 0) FROM pg_sequence";

  /** It takes four times as long, and does not change with each temporary table's sequence. */
  private static final String DIGEST =
      QUICK_DIGEST
          + " WHERE NOT EXISTS (SELECT FROM pg_class c WHERE c.oid = seqrelid AND relpersistence = 't')";

  /** A select list is computed from left to right. */
  private static final String QUERY =
      """
      SELECT pg_current_wal_flush_lsn()::text, pg_current_snapshot()::text, quick, CASE WHEN quick <> ? THEN (%s) END,
        ARRAY(SELECT %s FROM unnest(?::int4[]) id)
      FROM (%s) digest(quick)
      """;

  /**
   * One look.
   *
   * @param snapshot it has the sequences that these transactions have made or restarted
   */
  public record Result(Lsn flushed, XidSnapshot snapshot, List<Seen> sequences) {}

  private record Head(Lsn flushed, XidSnapshot snapshot, String digest) {}

  private final Session source;
  private final boolean showsUncalled;
  private final String query;
  private List<ListedSequence> listed = List.of();
  private String listedDigest = "";
  private long listedNanos;

  /** The two digests as they were last computed together. */
  private String quickDigest = "";

  private String digest = "";

  /** The session needs a short {@code lock_timeout}. */
  public SequenceLook(Session source) throws SQLException {
    this.source = source;
    showsUncalled = ListedSequence.showsUncalled(source);
    query =
        QUERY.formatted(
            DIGEST,
            showsUncalled
                ? "(pg_get_sequence_data(id::oid)).last_value"
                : "pg_sequence_last_value(id::oid)",
            QUICK_DIGEST);
  }

  public Result take() throws SQLException {
    boolean lacksSome = listed.stream().anyMatch(each -> !each.readable() || each.locked());
    if (listedDigest.isEmpty() || (lacksSome && System.nanoTime() - listedNanos > RELIST_NANOS)) {
      list();
    }
    for (int tried = 1; ; tried++) {
      try {
        Map<Integer, Long> values = new HashMap<>();
        Head head = read(values);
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
    Head head = read(List.of(), new HashMap<>());
    list();
    Map<Integer, Long> values = new HashMap<>();
    try {
      read(values);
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
    listed = ListedSequence.on(source);
    listedDigest = before;
    listedNanos = System.nanoTime();
  }

  private Head read(Map<Integer, Long> values) throws SQLException {
    List<ListedSequence> free =
        listed.stream().filter(each -> each.readable() && !each.locked()).toList();
    Optional<Head> first = Optional.empty();
    for (List<ListedSequence> some :
        free.isEmpty() ? List.of(free) : Lists.partition(free, SEQUENCES_PER_QUERY)) {
      Head head = read(some, values);
      first = Optional.of(first.orElse(head));
    }
    return first.orElseThrow();
  }

  private Head read(List<ListedSequence> some, Map<Integer, Long> values) throws SQLException {
    return source
        .first(
            query,
            row -> {
              Long[] read = (Long[]) row.getArray(5).getArray();
              for (int i = 0; i < read.length; i++) {
                if (read[i] != null) {
                  values.put(some.get(i).id(), read[i]);
                }
              }
              quickDigest = row.getString(3);
              digest = Objects.requireNonNullElse(row.getString(4), digest);
              return new Head(
                  Lsn.parse(row.getString(1)), XidSnapshot.parse(row.getString(2)), digest);
            },
            quickDigest,
            some.stream().mapToInt(ListedSequence::id).toArray())
        .orElseThrow();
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
