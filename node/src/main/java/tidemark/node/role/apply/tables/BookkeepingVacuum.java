package tidemark.node.role.apply.tables;

import java.sql.SQLException;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.tag.SpentChunks;

/**
 * Keeps small the tables that every batch updates. They get hundreds of dead rows a second, and
 * autovacuum looks only once a minute.
 */
final class BookkeepingVacuum {
  private static final long PAUSE_MILLIS = 500;

  /** The tables of large transactions and values are vacuumed on every so many passes. */
  private static final int PASSES_PER_SWEEP = 10;

  private BookkeepingVacuum() {}

  static void run(Session session) throws SQLException, InterruptedException {
    session.execute("SET synchronous_commit = off; SET client_min_messages = error");
    for (long pass = 0; ; pass++) {
      session.execute("VACUUM (SKIP_LOCKED) tidemark.consistent, tidemark_data.channel");
      SpentChunks.collect(session);
      if (pass % PASSES_PER_SWEEP == 0) {
        session.execute(
            "VACUUM (SKIP_LOCKED, TRUNCATE off) tidemark_data.stage, tidemark_data.fragment");
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }
}
