package tidemark.node.command.cli;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Quantity;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.command.export.ChangedTables;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.layouts.Layouts;
import tidemark.node.io.replica.versions.cutoff.CutoffListing;
import tidemark.node.io.replica.versions.cutoff.KeptCutoffs;
import tidemark.node.io.source.objects.SourceObjects;
import tidemark.node.role.SameReplicatorCheck;
import tidemark.node.status.StatusText;
import tidemark.node.status.TextTable;

@Command(
    name = "cutoff",
    description = "Name a commit, and keep the state as of it readable while replication goes on.",
    footer = {
      "%nExamples:",
      "  tidemark cutoff create 2027-01-08 --keep 90d",
      "  tidemark cutoff list",
      "%nOn the replica: SET tidemark.as_of = '2027-01-08';",
      "In a transaction on the source: SELECT tidemark_cutoff.create('2027-01-08');"
    })
final class CutoffCommand {
  private static final String INVALID_PARAMETER = "22023";
  private static final String NOT_WHOLE = "55000";

  /** Of commits to name, if each falls into a resync. */
  private static final int ATTEMPTS = 3;

  private record Result(List<CutoffListing.Entry> cutoffs, List<String> pendingSites) {}

  /** The bounds of a commit's LSN. */
  private record Commit(Lsn above, Lsn upTo) {}

  /** What creating and dropping share. */
  static final class Change {
    @Mixin private ReplicatorOptions replicator;

    @Parameters(paramLabel = "NAME", description = "Up to 63 printable ASCII characters.")
    private String name;

    // Saves the wait for the sites' lag; there is no gain to measure. It is off so that exit code 0
    // means that readers see the change. Use it while a site is paused or away. See
    // journal/cutoffs.md.
    @Option(names = "--no-wait", description = "Return once the source has committed it.")
    private boolean noWait;

    private Config config() {
      Config config = replicator.databases();
      SameReplicatorCheck.ofAll(config);
      return withSitesThatKeepCutoffs(config);
    }

    /** Returns the sites that have not got as far as the commit. */
    private List<String> await(Config config, Commit commit) throws Exception {
      return noWait
          ? config.sites().stream().map(Site::name).toList()
          : SiteWait.pendingAfterResyncs(
              config.sites(), () -> replicator.findAgain(config), commit.upTo());
    }

    private int report(String done, Result result) {
      if (replicator.json) {
        System.out.println(Json.write(result));
      } else if (noWait) {
        System.out.println("Committed on the source. \"tidemark cutoff list\" shows each site.");
      } else {
        System.out.println(done + SiteWait.exception(result.pendingSites()));
      }
      return noWait || result.pendingSites().isEmpty() ? 0 : 1;
    }
  }

  @Command(
      name = "create",
      description = "Name a new commit of the source, and wait until every site can show it.")
  int create(
      @Mixin Change change,
      @Option(
              names = "--keep",
              paramLabel = "TIME",
              defaultValue = "30d",
              description = "How long until it expires (default: ${DEFAULT-VALUE}).")
          Duration keep)
      throws Exception {
    Config config = change.config();
    if (KeptCutoffs.onAllSites(config).names().contains(change.name)) {
      throw alreadyExists(change.name, "");
    }
    List<CutoffListing.Entry> made = make(change, config, keep);
    for (int attempt = 1; !change.noWait; attempt++) {
      List<ChangedTables.Closed> closed = closedAt(config, made);
      String names =
          StatusText.printable(
              closed.stream().map(ChangedTables.Closed::name).collect(Collectors.joining(", ")));
      if (closed.stream().allMatch(ChangedTables.Closed::needsOperator)) {
        if (!closed.isEmpty()) {
          System.err.println("WARNING: the cut-off lacks the closed tables " + names);
        }
        break;
      } else if (attempt == ATTEMPTS) {
        throw new ProblemException(
            "cut-off \"%s\" lacks %s".formatted(change.name, names),
            "A table was being resynced at each of %d commits.".formatted(ATTEMPTS),
            "Drop it, and create it again once \"tidemark wait --whole\" has returned.");
      }
      System.err.println("That commit lacks " + names + ". Naming one after the resync.");
      SiteWait.awaitResyncs(config.sites(), () -> change.replicator.findAgain(config));
      change.await(config, announce(config, change, Optional.empty()));
      made = make(change, config, keep);
    }
    List<String> pending = new ArrayList<>(config.sites().stream().map(Site::name).toList());
    made.forEach(each -> pending.remove(each.site()));
    String at = made.isEmpty() ? "" : " at " + made.get(0).lsn();
    return change.report("Created cut-off " + change.name + at, new Result(made, pending));
  }

  /** Fails if there is none. */
  private static Config withSitesThatKeepCutoffs(Config config) {
    List<Site> keeping = Layouts.requireCutoffs(config.sites());
    return config.withSites(keeping);
  }

  /** Returns the cut-off as each site that has reached it lists it. */
  private static List<CutoffListing.Entry> make(Change change, Config config, Duration keep)
      throws Exception {
    Commit commit = announce(config, change, Optional.of(keep));
    change.await(config, commit);
    List<CutoffListing.Entry> made = CutoffListing.of(config.sites()).readable(change.name);
    if (made.stream().anyMatch(each -> commit.above().covers(Lsn.parse(each.lsn())))) {
      throw alreadyExists(
          change.name,
          "It stays where it was. The new commit is listed as " + change.name + "@LSN.");
    }
    return made;
  }

  private static List<ChangedTables.Closed> closedAt(
      Config config, List<CutoffListing.Entry> made) {
    Set<ChangedTables.Closed> closed = new LinkedHashSet<>();
    for (CutoffListing.Entry cutoff : made) {
      List<ChangedTables> known =
          ChangedTables.of(config.site(cutoff.site()), List.of(Lsn.parse(cutoff.lsn())));
      if (known.isEmpty()) {
        throw new ProblemException(
            "cannot tell whether cut-off \"%s\" has all tables".formatted(cutoff.name()),
            "It was created, but no copy of site %s that has reached it answers."
                .formatted(cutoff.site()),
            "See \"tidemark status\". Once a copy answers, \"tidemark cutoff list\" names the tables that it lacks.");
      }
      closed.addAll(known.get(0).closed());
    }
    return List.copyOf(closed);
  }

  @Command(name = "drop", description = "Drop a cut-off on every site, and free its disk.")
  int drop(@Mixin Change change) throws Exception {
    Config config = change.config();
    CutoffListing listing = CutoffListing.of(config.sites());
    if (listing.problems().isEmpty()
        && !KeptCutoffs.onAllSites(config).lost().contains(change.name)
        && listing.entries().stream().noneMatch(each -> each.name().equals(change.name))) {
      throw new ProblemException(
          "cut-off \"%s\" does not exist".formatted(change.name),
          "No site has it, or none has reached it yet.",
          "See \"tidemark cutoff list\".");
    }
    List<String> pending = change.await(config, announce(config, change, Optional.empty()));
    return change.report("Dropped cut-off " + change.name, new Result(List.of(), pending));
  }

  @Command(name = "list", description = "Show each site's cut-offs and pins, and their disk.")
  int list(@Mixin ReplicatorOptions replicator) {
    record Listed(List<CutoffListing.Entry> cutoffs, long capBytes, List<ChangedTables> changed) {}
    Config config = withSitesThatKeepCutoffs(replicator.databases());
    CutoffListing listing = CutoffListing.of(config.sites());
    List<ChangedTables> changed =
        config.sites().stream()
            .flatMap(site -> ChangedTables.of(site, keptAt(site, listing)).stream())
            .filter(each -> !each.tables().isEmpty() || !each.closed().isEmpty())
            .toList();
    long cap = config.apply().cutoffCapBytes();
    if (replicator.json) {
      System.out.println(Json.write(new Listed(listing.entries(), cap, changed)));
    } else if (!listing.entries().isEmpty()) {
      TextTable table =
          new TextTable("name", "site", "LSN", "created", "expires", "state", ">disk");
      for (CutoffListing.Entry each : listing.entries()) {
        table.add(
            each.name(),
            config.sites().size() > 1 ? each.site() : "",
            each.lsn(),
            each.createdAt(),
            each.expiresAt(),
            each.state(),
            Quantity.showBytes(each.bytes()));
      }
      table.lines().forEach(System.out::println);
      for (ChangedTables each : changed) {
        printTables(
            "Changed since %s, so site %s may refuse them there, except in an export: %s%n",
            each, each.tables());
        printTables(
            "Closed at %s, so site %s has neither their rows nor an export of them: %s%n",
            each, each.closed().stream().map(ChangedTables.Closed::name).toList());
      }
      System.out.println(
          "Each copy keeps up to " + Quantity.showBytes(cap) + " (apply.cutoff-cap).");
    } else if (listing.problems().isEmpty()) {
      System.out.println("There are no cut-offs.");
    }
    if (!listing.problems().isEmpty()) {
      throw new ProblemException(listing.problems());
    }
    return 0;
  }

  private static List<Lsn> keptAt(Site site, CutoffListing listing) {
    return listing.entries().stream()
        .filter(
            each ->
                each.site().equals(site.name()) && Set.of("kept", "pinned").contains(each.state()))
        .map(each -> Lsn.parse(each.lsn()))
        .toList();
  }

  private static void printTables(String format, ChangedTables cutoff, List<String> names) {
    if (!names.isEmpty()) {
      System.out.printf(
          format, cutoff.lsn(), cutoff.site(), StatusText.printable(String.join(", ", names)));
    }
  }

  private static ProblemException alreadyExists(String name, String detail) {
    return new ProblemException(
        "cut-off \"%s\" already exists".formatted(name),
        detail,
        "Choose another name, or drop it first.");
  }

  private static Commit announce(Config config, Change change, Optional<Duration> keep) {
    if (!(config.source() instanceof DatabaseUri uri)) {
      throw new ConfigException("only a PostgreSQL source has cut-offs", "", "");
    }
    String schema =
        ResyncCommand.onAnyCopy(config, copy -> Setup.on(new Installation(copy))).slot().name();
    try (Scope scope = new Scope()) {
      Session source = Database.source(uri).open(scope, "cutoff");
      if (change.noWait && keep.isPresent()) {
        SourceObjects.guarded(source, schema)
            .call("SELECT " + schema + ".require_whole_cutoff(?)", change.name);
      }
      Lsn before = source.lsn("SELECT pg_current_wal_flush_lsn()");
      SourceObjects.guarded(source, schema)
          .call(
              "SELECT " + schema + ".announce_cutoff(?, nullif(?, '')::interval, true)",
              change.name,
              keep.map(time -> time.toSeconds() + " s").orElse(""));
      return new Commit(before, source.lsn("SELECT pg_current_wal_flush_lsn()"));
    } catch (SQLException e) {
      String message = Database.firstLine(e).replaceFirst("^[A-Z]+: ", "");
      if (INVALID_PARAMETER.equals(e.getSQLState())) {
        throw new ConfigException(message, "", "See \"tidemark cutoff create --help\".");
      } else if (NOT_WHOLE.equals(e.getSQLState())) {
        throw new ProblemException(
            message, "The table awaits its resync.", "Leave out --no-wait, to wait for that.");
      }
      throw new ProblemException(List.of(Database.source(uri).cannotUse(e)));
    }
  }
}
