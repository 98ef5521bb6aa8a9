package tidemark.node.io.replica.ddl;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.apply.MissedStretch;
import tidemark.core.apply.StagedChanges;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;

/**
 * The changes that tables have missed since they were closed intact, as for a requested resync.
 * They and a table's {@link LastWholeRows} give all its rows at a later LSN, without the source. So
 * no site has to wait for such a table.
 *
 * <p>They are a stream in {@code tidemark_data.stage}. Its row of channel -1 is numbered with the
 * commit that closed the table, and shows that the copy has the stream from its start. Its rows of
 * channel -2 are its {@link MissedStretch}es. All methods run in the caller's transaction.
 */
public record MissedChanges(Session session) {
  /** Starts streams and stretches, at a barrier: every channel has staged all that came before. */
  public void follow(Catalog before, SchemaChange change, SchemaChange.Outcome outcome, Lsn commit)
      throws SQLException {
    Catalog after = outcome.catalog();
    Set<Integer> emptied = Sets.filter(outcome.emptied(), after::isClosedIntact);
    if (emptied.isEmpty()) {
      return;
    }
    Map<Integer, Table> earlier = before.tablesById();
    Map<Integer, Table> tables = after.tablesById();
    Map<Integer, Map<Integer, String>> fills = change.fills();
    for (int id : Sets.intersection(emptied, earlier.keySet())) {
      Table table = tables.get(id);
      long stream = StagedChanges.missedStream(id);
      ClosureReason closure = before.closed().get(id);
      boolean begins = closure == null || closure.cause() == ClosureReason.Cause.CHANGING;
      if (begins) {
        forget(stream);
        session.call(
            "INSERT INTO tidemark_data.stage VALUES (-1, ?, ?, 0, DEFAULT, '')",
            stream,
            commit.bits());
      }
      boolean truncated = change instanceof SchemaChange.Truncate;
      if (begins || truncated || !table.hasShapeOf(earlier.get(id))) {
        Map<Integer, Long> last = begins ? Map.of(-1, commit.bits()) : lastChunks(stream);
        if (last.containsKey(-1)) {
          session.call(
              "INSERT INTO tidemark_data.stage VALUES (-2, ?, ?, 0, DEFAULT, convert_to(?, 'UTF8'))",
              stream,
              last.getOrDefault(-2, 0L) + 1,
              Json.write(
                  new MissedStretch(
                      commit.bits(), table, fills.getOrDefault(id, Map.of()), truncated, last)));
        }
      }
    }
  }

  private Map<Integer, Long> lastChunks(long stream) throws SQLException {
    return session
        .list(
            "SELECT channel, max(number) FROM tidemark_data.stage WHERE stream = ? GROUP BY channel",
            row -> Map.entry(row.getInt(1), row.getLong(2)),
            stream)
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private void forget(long stream) throws SQLException {
    session.call("DELETE FROM tidemark_data.stage WHERE stream = ?", stream);
  }

  /** Removes the streams that have ended by an LSN below which the copy will never be reverted. */
  void forgetEnded(Catalog catalog, Lsn lsn) throws SQLException {
    session.call(
        "DELETE FROM tidemark_data.stage WHERE stream <= ? AND stream <> ALL (?)"
            + " AND stream NOT IN (SELECT stream FROM tidemark_data.stage WHERE channel = -1 AND number > ?)",
        StagedChanges.missedStream(0),
        catalog.closed().keySet().stream()
            .filter(catalog::isClosedIntact)
            .mapToLong(StagedChanges::missedStream)
            .toArray(),
        lsn.bits());
  }

  /**
   * A table whose resync fails may stay closed for any time, and must not fill the disk. Gives up
   * the longest of those tables' streams, if together they have more than so many bytes.
   */
  public void limit(Catalog catalog, long bytes) throws SQLException {
    long[] failing =
        catalog.closed().entrySet().stream()
            .filter(each -> each.getValue().cause().needsOperator())
            .mapToLong(each -> StagedChanges.missedStream(each.getKey()))
            .toArray();
    if (failing.length > 0
        && session.queryBoolean("SELECT pg_table_size('tidemark_data.stage') > ?", bytes / 2)) {
      session.call(
          """
          WITH kept AS (SELECT stream, sum(octet_length(changes)) FROM tidemark_data.stage WHERE stream = ANY (?) GROUP BY stream)
          DELETE FROM tidemark_data.stage
          WHERE stream = (SELECT stream FROM kept WHERE (SELECT sum(sum) FROM kept) > ? ORDER BY sum DESC LIMIT 1)
          """,
          failing,
          bytes);
    }
  }

  /**
   * Those up to the LSN, from the last truncation on. None if the copy lacks the stream's start.
   */
  public List<MissedStretch> stretches(int table, Lsn lsn) throws SQLException {
    List<MissedStretch> stretches = new ArrayList<>();
    for (String json :
        session.texts(
            """
            SELECT convert_from(changes, 'UTF8') FROM tidemark_data.stage s WHERE channel = -2 AND stream = ?
              AND EXISTS (SELECT FROM tidemark_data.stage WHERE channel = -1 AND stream = s.stream) ORDER BY number
            """,
            StagedChanges.missedStream(table))) {
      MissedStretch stretch = Json.read(json, MissedStretch.class);
      if (lsn.covers(new Lsn(stretch.commit()))) {
        if (stretch.truncated()) {
          stretches.clear();
        }
        stretches.add(stretch);
      }
    }
    return stretches;
  }

  /** Those that have any changes. */
  public List<Integer> channels(long stream) throws SQLException {
    return lastChunks(stream).keySet().stream().filter(channel -> channel >= 0).toList();
  }

  /** A channel's chunks are numbered from 1, without gaps. */
  public Optional<byte[]> chunk(long stream, int channel, long number) throws SQLException {
    return session.first(
        "SELECT changes FROM tidemark_data.stage WHERE (channel, stream, number) = (?, ?, ?)",
        row -> row.getBytes(1),
        channel,
        stream,
        number);
  }
}
