package tidemark.node.replica.head;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.log.Format;
import tidemark.core.log.Lsn;
import tidemark.core.routing.PartitionHash;
import tidemark.core.routing.Plan;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.config.Copy;
import tidemark.node.config.Site;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.replica.Installation;
import tidemark.node.replica.layout.Difference;
import tidemark.node.replica.layout.Layout;
import tidemark.node.replica.revision.Retirement;
import tidemark.node.replica.revision.Steps;
import tidemark.node.replica.view.ReaderSchema;
import tidemark.node.replica.view.ShardView;
import tidemark.node.replica.view.TableView;
import tidemark.node.replica.view.Views;

/**
 * The SQL that makes an empty database a head. It holds no rows, so it can be made again at will.
 */
public record HeadLayout(
    Site site, Plan plan, String replicator, long queues, Duration evictAfter) {
  private static final List<String> SERVER_KEYWORDS =
      List.of("host", "port", "dbname", "sslmode", "sslrootcert", "sslcert", "sslkey");
  private static final List<String> LOGIN_KEYWORDS = List.of("user", "password");

  /**
   * Estimates are asked of the shards, since the guard keeps a foreign table from being analyzed.
   */
  private static final String SERVER_OPTIONS =
      "use_remote_estimate 'true', async_capable 'true', fetch_size '5000', updatable 'false',"
          + " parallel_commit 'true', connect_timeout '2',"
          + " application_name 'tidemark reader', options '-c default_text_search_config="
          + Installation.DOOR
          // The copy must notice a head that is gone: its snapshots would keep old rows for hours.
          + " -c tcp_keepalives_idle=10 -c tcp_keepalives_interval=5 -c tcp_keepalives_count=3"
          + " -c tcp_user_timeout=60000'";

  /**
   * How long a copy may leave packets unacknowledged, which Linux counts from the second time that
   * it repeats them, after 0.4 s. Nothing else frees a reader in the middle of a statement, so it
   * is short where there is another copy to try.
   */
  private static final int UNACKNOWLEDGED_MILLIS = 3000;

  private static final int UNACKNOWLEDGED_MILLIS_WITH_A_SPARE = 100;

  public String install() {
    String servers =
        IntStream.range(0, site.shards())
            .mapToObj(
                shard ->
                    createServer(
                        server(shard),
                        site.copies().stream()
                                .filter(copy -> copy.shard().number() == shard)
                                .count()
                            > 1))
            .collect(Collectors.joining("\n"));
    List<String> script = new ArrayList<>();
    script.add(
        Sql.template(
            HeadLayout.class,
            "head.sql",
            Map.of(
                "format",
                Integer.toString(Format.LAYOUT.written()),
                "replicator",
                Sql.literal(replicator),
                "queues",
                Long.toString(queues),
                "servers",
                servers,
                "readable",
                ReaderSchema.functions(true),
                "status",
                ReaderSchema.statusViews(true),
                "catalog",
                Sql.literal(Json.write(Catalog.EMPTY)))));
    script.add(ReaderSchema.waiting());
    return String.join(";\n", script);
  }

  /** For a promotion: the head may have got further than the LSN, or not yet as far. */
  public void revertTo(Session session, Catalog catalog, Lsn lsn) throws SQLException {
    Catalog present =
        Json.read(session.text("SELECT catalog FROM tidemark_data.head"), Catalog.class);
    follow(session, new Difference(present, catalog, Set.of()), lsn);
  }

  /**
   * Takes the head's tables from one catalog to another. They hold no rows, so they are made anew.
   */
  void follow(Session session, Difference difference, Lsn since) throws SQLException {
    Views views = new Views(difference);
    views.vacate(session);
    session.execute(steps(difference, views, since).forward());
    Retirement.sweep(session, Catalog.EMPTY, Lsn.MAX);
  }

  public Steps steps(Difference difference, Views views, Lsn since) {
    Retirement retirement = new Retirement(since, 0);
    Steps steps = new Steps();
    Set<Integer> changed = difference.tables();
    for (Table table : difference.before().tables()) {
      if (changed.contains(table.id())) {
        remotes(table).forEach(remote -> steps.add(new TableView(table).dropPortion(remote), ""));
        // Views that are changed in place rest on them until then.
        retirement.retire("TABLE", table.id(), objects(new Layout(table)), steps);
      }
    }
    retirement.changeTypes(difference, steps);
    for (Table table : difference.after().tables()) {
      if (changed.contains(table.id())) {
        Layout layout = new Layout(table);
        steps.add(table(layout), "");
        String guards = views.readable(table.id(), since, guard()) + guard();
        remotes(table)
            .forEach(remote -> steps.add(new TableView(table).portion(remote, guards), ""));
      }
    }
    views.create(since, guard()).forEach(view -> steps.add(view, ""));
    return steps;
  }

  private List<String> objects(Layout layout) {
    return Stream.concat(Stream.of("versions"), remotes(layout.table()).stream())
        .distinct()
        .map(layout::object)
        .toList();
  }

  /** The kinds of the objects that are a table's foreign tables. */
  private List<String> remotes(Table table) {
    return isSliced(table)
        ? IntStream.range(0, site.shards()).mapToObj(shard -> "on" + shard).toList()
        : List.of("versions");
  }

  private boolean isSliced(Table table) {
    return plan.slicesOf(table).size() > 1 && site.shards() > 1;
  }

  static String createServer(String name, boolean hasSpare) {
    return ("CREATE SERVER IF NOT EXISTS %1$s FOREIGN DATA WRAPPER postgres_fdw OPTIONS (%2$s, tcp_user_timeout '%3$d');"
            + " CREATE USER MAPPING IF NOT EXISTS FOR CURRENT_USER SERVER %1$s;")
        .formatted(
            name,
            SERVER_OPTIONS,
            hasSpare ? UNACKNOWLEDGED_MILLIS_WITH_A_SPARE : UNACKNOWLEDGED_MILLIS);
  }

  static boolean pointsAt(Copy copy, Map<String, String> options) {
    Map<String, String> keywords = copy.uri().keywordsWithPassword();
    return Stream.concat(SERVER_KEYWORDS.stream(), LOGIN_KEYWORDS.stream())
        .allMatch(key -> Objects.equals(options.get(key), keywords.get(key)));
  }

  /** Points a foreign server at a copy. {@code current} has the options that it has now. */
  static String pointAt(String server, Copy copy, Collection<String> current) {
    Map<String, String> keywords = copy.uri().keywordsWithPassword();
    // The mapping is changed in place: a reader that has just looked it up would miss a new one.
    return "ALTER SERVER %1$s OPTIONS (%2$s); ALTER USER MAPPING FOR CURRENT_USER SERVER %1$s OPTIONS (%3$s)"
        .formatted(
            server,
            changes(SERVER_KEYWORDS, keywords, current),
            changes(LOGIN_KEYWORDS, keywords, current));
  }

  private static String changes(
      List<String> names, Map<String, String> wanted, Collection<String> current) {
    List<String> changes = new ArrayList<>();
    for (String name : names) {
      if (wanted.containsKey(name)) {
        changes.add(
            (current.contains(name) ? "SET " : "ADD ")
                + name
                + " "
                + Sql.literal(wanted.get(name)));
      } else if (current.contains(name)) {
        changes.add("DROP " + name);
      }
    }
    return String.join(", ", changes);
  }

  static String server(int shard) {
    return "tidemark_" + shard;
  }

  /**
   * A sliced table is partitioned by the hash that routed its rows, so a key leads to one shard.
   */
  private String table(Layout layout) {
    Table table = layout.table();
    List<Integer> slices = plan.slicesOf(table);
    String columns = "(" + layout.definitions() + ", " + ShardView.GUARD_COLUMNS + ")";
    List<String> script = new ArrayList<>();
    if (!isSliced(table)) {
      script.add(
          "CREATE FOREIGN TABLE "
              + layout.versions()
              + " "
              + columns
              + remote(layout, slices.get(0)));
    } else {
      String key =
          Arrays.stream(PartitionHash.hashedColumns(table))
              .mapToObj(position -> Sql.name(table.columns().get(position).name()))
              .collect(Collectors.joining(", "));
      script.add(
          "CREATE TABLE %s %s PARTITION BY HASH (%s)".formatted(layout.versions(), columns, key));
      for (int shard = 0; shard < site.shards(); shard++) {
        script.add(
            "CREATE FOREIGN TABLE %s PARTITION OF %s FOR VALUES WITH (MODULUS %d, REMAINDER %d)%s"
                .formatted(
                    layout.object("on" + shard),
                    layout.versions(),
                    site.shards(),
                    shard,
                    remote(layout, shard)));
      }
    }

    return String.join(";\n", script);
  }

  private static String guard() {
    return Sql.load(HeadLayout.class, "shard-guard.sql");
  }

  private String remote(Layout layout, int channel) {
    return " SERVER %s OPTIONS (schema_name 'tidemark_data', table_name '%s')"
        .formatted(server(channel % site.shards()), new ShardView(layout.table()).name());
  }
}
