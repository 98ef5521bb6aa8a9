package tidemark.node.role.apply.tables;

import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.storage.SpentChunks;

/**
 * Keeps small the tables that every batch updates. They get hundreds of dead rows a second, and
 * autovacuum looks only once a minute.
 */
final class BookkeepingVacuum {
  private static final long PAUSE_MILLIS = 500;

  /** Beside an old snapshot the tables grow, and each pass reads all of them in vain. */
  private static final int PAUSE_PER_WORK = 20;

  /** The tables of large transactions and values are vacuumed on every so many passes. */
  private static final int PASSES_PER_SWEEP = 10;

  private BookkeepingVacuum() {}

  static void run(Session session) throws SQLException, InterruptedException {
    session.execute("SET synchronous_commit = off; SET client_min_messages = error");
    for (long pass = 0; ; pass++) {
      long began = System.nanoTime();
      session.execute("VACUUM (SKIP_LOCKED) tidemark.consistent, tidemark_data.channel");
      long tookMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
      SpentChunks.collect(session);
      if (pass % PASSES_PER_SWEEP == 0) {
        session.execute(
            "VACUUM (SKIP_LOCKED, TRUNCATE off) tidemark_data.stage, tidemark_data.fragment");
      }
      Thread.sleep(Math.max(PAUSE_MILLIS, PAUSE_PER_WORK * tookMillis));
    }
  }
}
