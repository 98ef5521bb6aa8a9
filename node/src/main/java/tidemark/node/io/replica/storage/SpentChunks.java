package tidemark.node.io.replica.storage;

import java.sql.SQLException;
import tidemark.node.base.postgres.Session;

/**
 * The staged chunks of transactions that have ended. Deleting them takes time in proportion to
 * their bytes, and later commits would wait for that. So a worker only moves them to a channel of
 * their own, which leaves their TOAST alone, and the collector deletes them.
 */
public final class SpentChunks {
  private static final int CHANNEL = -3;

  /** About 30 ms of work. */
  private static final int CHUNKS_PER_DELETE = 200;

  private static final int DELETES_IN_A_PASS = 50;

  private SpentChunks() {}

  /** The statement for a worker. The sequence only serves to keep the keys apart. */
  public static String discard(String condition) {
    return "UPDATE tidemark_data.stage SET channel = %d, stream = nextval('tidemark_data.first_tag') WHERE %s"
        .formatted(CHANNEL, condition);
  }

  public static void collect(Session session) throws SQLException {
    String some =
        """
        WITH gone AS (
          DELETE FROM tidemark_data.stage
          WHERE ctid = ANY (ARRAY(SELECT ctid FROM tidemark_data.stage WHERE channel = %d LIMIT %d)) RETURNING 1)
        SELECT count(*) FROM gone
        """
            .formatted(CHANNEL, CHUNKS_PER_DELETE);
    long deleted = CHUNKS_PER_DELETE;
    for (int i = 0; i < DELETES_IN_A_PASS && deleted == CHUNKS_PER_DELETE; i++) {
      deleted = session.number(some);
    }
  }
}
