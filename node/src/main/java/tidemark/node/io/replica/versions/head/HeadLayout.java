package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.log.VersionedFormat;
import tidemark.core.routing.PartitionHash;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.ddl.ReversibleScript;
import tidemark.node.io.replica.reader.ReaderSchema;
import tidemark.node.io.replica.storage.PrivateObjects;
import tidemark.node.io.replica.storage.TrustedNames;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.view.Attachments;
import tidemark.node.io.replica.versions.view.FreedColumns;
import tidemark.node.io.replica.versions.view.FreedNames;
import tidemark.node.io.replica.versions.view.ReaderViews;
import tidemark.node.io.replica.versions.view.ShardView;
import tidemark.node.io.replica.versions.view.TableView;
import tidemark.node.io.replica.versions.view.ViewFunctions;

/**
 * The SQL that makes an empty database a head. It holds no rows, so it can be made again at will.
 */
public record HeadLayout(
    Site site, RoutingPlan plan, String replicator, long queues, Duration evictAfter) {
  public String install() {
    String servers =
        IntStream.range(0, site.shards()).mapToObj(this::server).collect(Collectors.joining("\n"));
    List<String> script = new ArrayList<>();
    script.add(
        Sql.template(
            HeadLayout.class,
            "head.sql",
            Map.of(
                "schemas",
                ReaderSchema.schemas(),
                "format",
                Integer.toString(VersionedFormat.LAYOUT.written()),
                "replicator",
                Sql.literal(replicator),
                "queues",
                Long.toString(queues),
                "plan",
                Sql.literal(Json.write(plan)),
                "servers",
                servers,
                "readable",
                ReaderSchema.functions(true) + ViewFunctions.installScript(true),
                "status",
                ReaderSchema.statusViews(true) + CutoffTable.installScript(true),
                "make_private",
                ReaderSchema.privileges(),
                "catalog",
                Sql.literal(Json.write(Catalog.EMPTY)))));
    script.add(ReaderSchema.waiting());
    script.add(ViewFunctions.refusingGrants());
    script.add(ReaderSchema.pinSearchPath());
    script.add(ViewFunctions.guardingEnumFunctions());
    script.add(Sql.load(HeadLayout.class, "unsent-coercions.sql"));
    return String.join(";\n", script);
  }

  static String labelFunctionsThatFollowSettings(String volatility) {
    return Sql.template(HeadLayout.class, "label-functions.sql", Map.of("volatility", volatility));
  }

  private String server(int shard) {
    List<Copy> copies =
        site.copies().stream().filter(copy -> copy.shard().number() == shard).toList();
    return ForeignServer.create(
            ForeignServer.nameOf(shard),
            SchemaMarker.ready(replicator, copies.get(0).place()),
            copies.size() > 1)
        + "\n"
        + Sql.template(
            HeadLayout.class,
            "observed.sql",
            Map.of("shard", Integer.toString(shard), "server", ForeignServer.nameOf(shard)));
  }

  /**
   * Takes the head's tables from one catalog to another. They hold no rows, so they are made anew.
   */
  void follow(Session session, CatalogDiff diff, Lsn since) throws SQLException {
    ReaderViews views = new ReaderViews(diff);
    FreedColumns.Earlier earlier = views.reclaimFreedNames(session);
    FreedColumns.Earlier takenByTypes = new FreedNames(session).releaseForTypes(diff);
    Attachments.note(session, diff, since, member -> keepDeparted(session, member, since));
    views.keepEarlierMembers(session, id -> since);
    views.leaveParentsToTheirReaders(session);
    views.lock(session);
    views.freeNames(session);
    session.execute(steps(diff, views, since).forward());
    views.reattachDependents(session);
    views.holdFreedNames(session, earlier, since);
    new FreedColumns(session).cover(takenByTypes, since);
    session.call("SELECT tidemark_data.drop_spent()");
    RetiredObjects.sweep(session, Lsn.MAX, List.of(), Integer.MAX_VALUE, List.of());
  }

  /**
   * Makes foreign tables through which a parent shows a member at the LSNs before it left, whatever
   * becomes of that table. They are dropped once no view uses them.
   */
  private String keepDeparted(Session session, Table member, Lsn until) throws SQLException {
    String name = "tidemark_data.departed_%d_%s".formatted(until.bits(), member.oid());
    if (!session.hasRelation(name)) {
      UnaryOperator<String> names = kind -> kind.equals("versions") ? name : name + "_" + kind;
      session.execute(
          "%s; %s; INSERT INTO tidemark_data.spent (relation) VALUES ('%s')"
              .formatted(
                  table(member, names), PrivateObjects.relations(objects(member, names)), name));
    }
    return name;
  }

  public ReversibleScript steps(CatalogDiff diff, ReaderViews views, Lsn since) {
    RetiredObjects retired = new RetiredObjects(since, 0);
    ReversibleScript steps = new ReversibleScript();
    Set<Integer> changed = diff.tables();
    for (Table table : diff.before().tables()) {
      if (changed.contains(table.id())) {
        remotes(table).forEach(remote -> steps.add(new TableView(table).dropPortion(remote), ""));
        TableLayout layout = new TableLayout(table);
        if (diff.after().table(table.id()).isEmpty()) {
          steps.add(
              "SELECT tidemark_data.spend_table(to_regclass('%s'))".formatted(layout.versions()),
              "");
        } else {
          // Views that are changed in place rest on them until then.
          retired.retire("TABLE", table.id(), objects(table, layout::object), steps);
        }
      }
    }
    retired.changeTypes(diff, steps);
    for (Table table : diff.after().tables()) {
      if (changed.contains(table.id())) {
        TableLayout layout = new TableLayout(table);
        steps.add(table(table, layout::object), "");
        steps.add(PrivateObjects.relations(objects(table, layout::object)), "");
        portions(table, views, since).forEach(portion -> steps.add(portion, ""));
      }
    }
    views.create(since, viewGuard()).forEach(view -> steps.add(view, ""));
    return steps;
  }

  List<String> portions(Table table, ReaderViews views, Lsn since) {
    String guards = views.portionReadable(table.id(), since) + guard() + views.moneyGuard(table);
    return remotes(table).stream()
        .map(remote -> new TableView(table).portion(remote, guards))
        .toList();
  }

  /** A portion may be joined, or no aggregate would be sent either. Shards refuse a join of two. */
  static String viewGuard() {
    return guard() + "\n" + Sql.load(HeadLayout.class, "no-remote-join.sql");
  }

  private List<String> objects(Table table, UnaryOperator<String> names) {
    return Stream.concat(Stream.of("versions"), remotes(table).stream())
        .distinct()
        .map(names)
        .toList();
  }

  /** The kinds of the objects that are a table's foreign tables. */
  List<String> remotes(Table table) {
    return isSliced(table)
        ? IntStream.range(0, site.shards()).mapToObj(shard -> "on" + shard).toList()
        : List.of("versions");
  }

  private boolean isSliced(Table table) {
    return plan.slicesOf(table).size() > 1 && site.shards() > 1;
  }

  /**
   * A table that is split over channels is partitioned by the hash that routed its rows, so a key
   * leads to one shard. {@code names} gives each kind of object its name.
   */
  private String table(Table table, UnaryOperator<String> names) {
    List<Integer> slices = plan.slicesOf(table);
    String columns = "(" + new ShardView(table).columnDefinitions() + ")";
    List<String> script = new ArrayList<>();
    if (!isSliced(table)) {
      script.add(
          "CREATE FOREIGN TABLE "
              + names.apply("versions")
              + " "
              + columns
              + remote(table, slices.get(0)));
    } else {
      String key =
          Arrays.stream(PartitionHash.hashedColumns(table))
              .mapToObj(position -> Sql.name(table.columns().get(position).name()))
              .collect(Collectors.joining(", "));
      script.add(
          "CREATE TABLE %s %s PARTITION BY HASH (%s)"
              .formatted(names.apply("versions"), columns, key));
      for (int shard = 0; shard < site.shards(); shard++) {
        script.add(
            "CREATE FOREIGN TABLE %s PARTITION OF %s FOR VALUES WITH (MODULUS %d, REMAINDER %d)%s"
                .formatted(
                    names.apply("on" + shard),
                    names.apply("versions"),
                    site.shards(),
                    shard,
                    remote(table, shard)));
      }
    }
    return TrustedNames.inTypesOf(table.allColumns()) + String.join(";\n", script);
  }

  private static String guard() {
    return Sql.load(HeadLayout.class, "shard-guard.sql");
  }

  private String remote(Table table, int channel) {
    return " SERVER %s OPTIONS (schema_name 'tidemark_data', table_name '%s')"
        .formatted(ForeignServer.nameOf(channel % site.shards()), new ShardView(table).name());
  }
}
