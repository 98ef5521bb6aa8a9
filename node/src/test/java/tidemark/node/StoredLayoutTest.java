package tidemark.node;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.VersionedFormat;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.migration.SqlStatements;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.versions.head.HeadLayout;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.view.ShardView;
import tidemark.node.io.source.objects.SourceObjects;
import tidemark.node.role.DataDir;

/**
 * What an upgrade does not make again by itself: the tables on copies, heads and the source, the
 * names of a replicated table's objects, and the files of a data directory.
 */
class StoredLayoutTest {
  private static final Pattern STORAGE =
      Pattern.compile(
          "(CREATE|ALTER) (UNLOGGED |FOREIGN |UNIQUE )?(TABLE|INDEX|SEQUENCE|TYPE|DOMAIN|MATERIALIZED VIEW) ");

  private final List<String> lines = new ArrayList<>();

  @Test
  void theTablesHaveNotChanged() throws Exception {
    addStorage("copy", Installation.script());
    Site site = Site.ofOneServer("site", new DatabaseUri(Map.of("host", "h", "dbname", "d")));
    RoutingPlan plan = new RoutingPlan(Lsn.ZERO, 1, 1, Map.of());
    addStorage("head", new HeadLayout(site, plan, "id", 0, Duration.ZERO).install());
    for (String file : List.of("secret.sql", "install.sql")) {
      addStorage("source", Sql.load(SourceObjects.class, file).replaceAll("(?m)^[{][a-z_]+}$", ""));
    }
    Table table =
        new Table(
            16384,
            "public",
            "Some table",
            List.of(new Table.Column(1, "id", TypeOid.INT4, -1, "integer")),
            List.of(Table.KeyColumn.at(0)),
            List.of(),
            List.of(),
            0);
    addStorage("table", new TableLayout(table).create());
    ShardView shard = new ShardView(table);
    lines.add("table: %s (%s)".formatted(shard.name(), shard.columnDefinitions()));
    new GoldenFile("layout", VersionedFormat.LAYOUT.written()).assertStill(lines);
  }

  private void addStorage(String place, String script) {
    SqlStatements.of(script).stream()
        .filter(statement -> STORAGE.matcher(statement).lookingAt())
        // StoredJsonTest has the JSON.
        .map(statement -> statement.replaceAll("\\s+", " ").replaceAll("'[{]\"[^']*'", "JSON"))
        .forEach(statement -> lines.add(place + ": " + statement));
  }

  @Test
  void theFilesOfADataDirectoryHaveNotChanged() throws Exception {
    Field files = DataDir.class.getDeclaredField("OURS");
    files.setAccessible(true);
    new GoldenFile("folder", VersionedFormat.FOLDER.written())
        .assertStill(((List<?>) files.get(null)).stream().map(String::valueOf).toList());
  }
}
