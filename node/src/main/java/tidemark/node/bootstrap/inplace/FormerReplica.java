package tidemark.node.bootstrap.inplace;

import java.util.Map;
import java.util.Set;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.load.TypeBuilder;
import tidemark.node.io.replica.ddl.FormerState;
import tidemark.node.io.replica.layout.TableLayout;
import tidemark.node.io.replica.tag.TaggedRows;

/**
 * Takes a site's current rows out of the old source's storage. The site has published the old
 * source's last commit. It may be repeated from any point.
 */
record FormerReplica(Workspace workspace, Reversal reversal) {
  /** {@code closing} ends the site's workers, and has it refuse readers. */
  void setAside(Task closing) throws Exception {
    Session session = workspace.session();
    closing.run();
    new FormerState(session).forget(); // It is about to lose its rows.

    // The rows of a large transaction that the stop has rolled back may still be there.
    session.execute(
        "UPDATE tidemark_data.tag_range SET tables = retired WHERE state <> 'COMMITTED'");
    Set<String> done = Set.copyOf(session.texts("SELECT heir FROM tidemark_switchover.kept"));
    for (Map.Entry<Integer, Table> each : reversal.tablesWithRows().entrySet()) {
      TableLayout layout = new TableLayout(each.getValue());
      if (!done.contains(Integer.toString(each.getKey()))) {
        session.execute(
            """
            BEGIN; %1$s; INSERT INTO tidemark_switchover.kept VALUES ('%2$d', '%3$s'::regclass);
            ALTER TABLE %3$s NO INHERIT %4$s; ALTER TABLE %3$s SET SCHEMA tidemark_switchover; COMMIT
            """
                .formatted(
                    TaggedRows.revokeAll(layout.table()),
                    each.getKey(),
                    layout.current(),
                    layout.versions()));
      }
    }
    session.execute(TaggedRows.FORGET_ALL);
    session.execute(TypeBuilder.noteLeftBehind(reversal.before(), reversal.setup().catalog()));

    session.execute("BEGIN");
    String heirs = Sql.literal(Json.write(reversal.heirs().byOldId()));
    workspace.once(
        "renumbering",
        () -> session.execute(Sql.template(getClass(), "renumber.sql", Map.of("heirs", heirs))));
    session.execute("COMMIT");
  }
}
