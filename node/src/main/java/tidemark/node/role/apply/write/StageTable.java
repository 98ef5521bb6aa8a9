package tidemark.node.role.apply.write;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.apply.StagedChanges;
import tidemark.core.log.FrameItem;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.storage.SpentChunks;

/** The statements on {@code tidemark_data.stage}, which holds chunks and deferred changes. */
public final class StageTable {
  private static final String PUT =
      "INSERT INTO tidemark_data.stage VALUES (?, ?, ?, ?, DEFAULT, ?)";
  private static final String REMOVE =
      "DELETE FROM tidemark_data.stage WHERE channel = ? AND stream = ? AND number = ?";
  private static final String REMOVE_STREAM = SpentChunks.discard("channel = ? AND stream = ?");
  private static final String ROLL_BACK =
      "UPDATE tidemark_data.stage SET rolled_back = ? WHERE channel = ? AND stream = ?"
          + " AND newest_savepoint >= ? AND rolled_back > ?";

  /** The deferred streams have negative numbers, and stay. */
  private static final String CLEAR = SpentChunks.discard("channel = ? AND stream > 0");

  private static final String DEFER =
      "INSERT INTO tidemark_data.stage SELECT ?, ?, coalesce(max(number), 0) + 1, 0, 2147483647, ?"
          + " FROM tidemark_data.stage WHERE channel = ? AND stream = ?";

  private static final String IF_BEGUN =
      " HAVING EXISTS (SELECT FROM tidemark_data.stage WHERE channel = -1 AND stream = ?)";

  private StageTable() {}

  /** Queues the statement for a step that changes the table. It ignores all other steps. */
  public static void add(StagedChanges.Step step, Pipeline pipeline) throws SQLException {
    if (step instanceof StagedChanges.Put put) {
      FrameItem.Chunk chunk = put.chunk();
      pipeline.add(
          PUT,
          put.channel(),
          chunk.stream(),
          put.number(),
          chunk.newestSavepoint(),
          chunk.encoded());
    } else if (step instanceof StagedChanges.RollBack back && back.savepoint() == 0) {
      pipeline.add(REMOVE_STREAM, back.channel(), back.stream());
    } else if (step instanceof StagedChanges.RollBack back) {
      int savepoint = back.savepoint();
      pipeline.add(ROLL_BACK, savepoint, back.channel(), back.stream(), savepoint, savepoint);
    } else if (step instanceof StagedChanges.Remove remove) {
      pipeline.add(REMOVE, remove.channel(), remove.stream(), remove.number());
    } else if (step instanceof StagedChanges.Clear clear) {
      pipeline.add(CLEAR, clear.channel());
    } else if (step instanceof StagedChanges.Defer defer
        && defer.stream() <= StagedChanges.missedStream(0)) {
      long stream = defer.stream();
      pipeline.add(
          DEFER + IF_BEGUN,
          defer.channel(),
          stream,
          defer.encoded(),
          defer.channel(),
          stream,
          stream);
    } else if (step instanceof StagedChanges.Defer defer) {
      pipeline.add(
          DEFER, defer.channel(), defer.stream(), defer.encoded(), defer.channel(), defer.stream());
    }
  }

  /** See {@link StagedChanges#nextChunk}. One above {@code maxBytes} comes without its changes. */
  public static Optional<StagedChanges.Staged> nextChunk(
      Session session, int channel, long stream, long after, int maxBytes) throws SQLException {
    return session.first(
        "SELECT number, rolled_back, CASE WHEN octet_length(changes) <= ? THEN changes ELSE '' END"
            + " FROM tidemark_data.stage"
            + " WHERE channel = ? AND stream = ? AND number > ? ORDER BY number LIMIT 1",
        row -> new StagedChanges.Staged(row.getLong(1), row.getInt(2), row.getBytes(3)),
        maxBytes,
        channel,
        stream,
        after);
  }
}
