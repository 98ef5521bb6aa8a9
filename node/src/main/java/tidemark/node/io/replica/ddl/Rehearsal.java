package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import tidemark.core.apply.StagedChanges;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.SourceMessageCodec;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.UnconnectedSession;

/**
 * Makes the commonest schema changes to made-up tables, with no server. In a fresh JVM, loading and
 * linking that code is most of what the first real one would cost; see journal/ddl-beside-rows.md.
 */
public final class Rehearsal {
  /** Enough for the passes over all tables to be compiled. */
  private static final int TABLES = 100;

  private static final int FIRST_ID = 1000;
  private static final Lsn COMMIT = new Lsn(1);

  /** The queries that give one value. All others give no row. */
  private static final Pattern WITH_A_VALUE =
      Pattern.compile(
          "SELECT (tidemark_data|stamp|pg_table_size|current_setting|count|EXISTS .* WHERE (NOT shown|waits))");

  private final Consumer<String> statements;
  private long shownStamp;
  private long latestStamp;

  /** {@code statements} gets the SQL that a server would. */
  public Rehearsal(Consumer<String> statements) {
    this.statements = statements;
  }

  /** The first line of {@code rehearsal.txt} is a table, the second a parent, the rest a commit. */
  public void run(int times) throws SQLException {
    List<String> messages = Sql.load(Rehearsal.class, "rehearsal.txt").lines().toList();
    Catalog catalog = Catalog.EMPTY;
    for (int id = FIRST_ID; id < FIRST_ID + TABLES; id++) {
      catalog = after(messages.get(0).replace("" + FIRST_ID, "" + id), catalog);
    }
    shownStamp = stampOf(after(messages.get(1), catalog));

    List<StagedChanges.Barrier> run = new ArrayList<>();
    for (String message : messages.subList(2, messages.size())) {
      run.add(new StagedChanges.Barrier(run.size(), COMMIT, message));
    }
    // No reader is in the way, so this is never connected to.
    Database none = Database.replica(DatabaseUri.parse("postgresql://rehearsal.invalid/none"));
    for (int i = 0; i < times; i++) {
      latestStamp = shownStamp;
      new SchemaChangeBarriers(
              false, new ReaderEviction(none, Duration.ZERO), (report, lsn) -> "SELECT")
          .applySchemaChange(
              UnconnectedSession.answeredBy(this::answer),
              new StagedChanges.MakeSchemaChange(run),
              change -> latestStamp = stampOf(change.catalog()));
    }
  }

  private static Catalog after(String message, Catalog catalog) {
    return ((SchemaChange) SourceMessageCodec.CODEC.read(message)).applyTo(catalog).catalog();
  }

  private static long stampOf(Catalog catalog) {
    return CatalogStore.whole(new CatalogVersions.Entry(1, COMMIT, catalog)).stamp();
  }

  private List<Long> answer(String sql) {
    statements.accept(sql);
    if (sql.equals(SchemaChangeBarriers.BARRIER_STATE)) {
      return List.of(0L, (long) Integer.MAX_VALUE);
    } else if (sql.contains("c.schema_change")) {
      return List.of(1L, 1L, sql.contains("WHERE shown") ? shownStamp : latestStamp, 0L, 0L, 0L);
    } else if (sql.contains("THEN advanced")) {
      return List.of(0L);
    }
    return WITH_A_VALUE.matcher(sql).lookingAt() ? List.of(10_000L) : List.of();
  }
}
