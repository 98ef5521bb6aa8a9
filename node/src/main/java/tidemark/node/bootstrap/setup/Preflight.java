package tidemark.node.bootstrap.setup;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.PromotedPeers;
import tidemark.node.io.replica.RetiredCheck;
import tidemark.node.io.replica.SiteLocaleCheck;
import tidemark.node.io.replica.layouts.Layouts;
import tidemark.node.io.source.Source;

/**
 * Checks both databases, and reports every problem at once. It changes nothing but a former source.
 */
public final class Preflight {
  /**
   * Problems that do not prevent a start.
   *
   * @param outages servers that are down, to be waited for
   * @param unfitTables tables that are closed from the start, while the others are replicated
   */
  public record Warnings(List<Problem> outages, List<Problem> unfitTables) {}

  /** An inspection that has found nothing to prevent a start. */
  private record Passed(List<?> question, Source.Inspection found, long atNanos) {}

  private static final Duration PASSED_FOR = Duration.ofSeconds(30);

  /**
   * {@code run} checks before it writes anything, and its capture again a moment later. Inspecting
   * a thousand tables takes a second, so that one check may use the first's findings.
   */
  private static final AtomicReference<Passed> FOR_CAPTURE = new AtomicReference<>();

  private final Config config;
  private final Copy first;
  private final Source source;
  private final Database replica;
  private final List<Problem> problems = new ArrayList<>();
  private final List<Problem> outages = new ArrayList<>();
  private final List<Problem> unfitTables = new ArrayList<>();
  private Optional<String> sourceEncoding = Optional.empty();
  private Optional<Passed> inspection = Optional.empty();
  private boolean slotLost;
  private boolean promoted;

  /** Whether the source has answered, and is not known to be another than the one followed. */
  private boolean isSourceRight;

  private Preflight(Config config, Copy first) {
    this.config = config;
    this.first = first;
    source = Source.of(config);
    replica = new Database(label(first), first.uri());
  }

  /**
   * Throws a {@link ConfigException} if anything prevents a start. The exception then lists the
   * unfit tables too.
   *
   * @param toleratesOutages whether a server that is down is returned as an outage to wait for, not
   *     as an error
   */
  public static Warnings check(Config config, boolean toleratesOutages) {
    Preflight preflight = of(config);
    if (!preflight.problems.isEmpty() || (!toleratesOutages && !preflight.outages.isEmpty())) {
      throw toleratesOutages ? preflight.refusalOfStart() : preflight.refusal();
    }
    return new Warnings(preflight.outages, preflight.unfitTables);
  }

  /**
   * For a start with queues: fails as {@link #check} does, and returns the outages. A site that has
   * been promoted stops it only if there is no other to feed.
   */
  public static List<Problem> checkResuming(Config config) {
    List<Problem> promotedSites = new ArrayList<>();
    for (Site site : config.sites()) {
      Copy first =
          config.copies().stream()
              .filter(copy -> copy.site().equals(site.name()))
              .findFirst()
              .orElseThrow();
      Preflight preflight = of(config, first);
      if (!preflight.problems.isEmpty() && UndoneSwitchover.isFormerSource(config, first)) {
        return promotedSites;
      } else if (preflight.promoted) {
        promotedSites.addAll(preflight.problems);
        if (!PromotedPeers.closeHeadsBeside(first, site)) {
          return promotedSites; // The gate closes that head once it answers.
        }
      } else if (preflight.problems.isEmpty()) {
        return Stream.concat(promotedSites.stream(), preflight.outages.stream()).toList();
      } else {
        preflight.problems.addAll(0, promotedSites);
        throw preflight.refusal();
      }
    }
    throw new ConfigException(promotedSites);
  }

  /**
   * For a start without queues: fails as {@link #check} does, but waits for a server that is down.
   */
  public static void awaitPassing(Config config) throws InterruptedException {
    new Retry("waiting for the databases")
        .run(
            scope -> {
              Preflight preflight = of(config);
              if (!preflight.problems.isEmpty() || preflight.slotLost) {
                throw preflight.refusalOfStart();
              } else if (!preflight.outages.isEmpty()) {
                throw new ProblemException(preflight.outages);
              }
              preflight.inspection.ifPresent(FOR_CAPTURE::set);
            });
  }

  private static Preflight of(Config config) {
    return of(config, config.copies().get(0));
  }

  private static Preflight of(Config config, Copy first) {
    Preflight preflight = new Preflight(config, first);
    try (Scope scope = new Scope()) {
      preflight.checkAll(scope);
    }
    if (!preflight.promoted) {
      preflight.problems.addAll(new DifferenceCheck(config).refusals(preflight.isSourceRight));
    }
    return preflight;
  }

  /** No gate will then close a former source, which takes writes meanwhile. */
  private ConfigException refusalOfStart() {
    UndoneSwitchover.closeFormerSources(config);
    return refusal();
  }

  private ConfigException refusal() {
    return new ConfigException(
        Stream.of(outages, problems, unfitTables).flatMap(List::stream).toList());
  }

  /**
   * A replica may get a new address, but not be exchanged for another: {@code destroy} would then
   * no longer find the old one's slot, which would retain the source's WAL forever.
   *
   * @param replicator the data directory's, if it has got as far as having one
   */
  public static void checkMove(Config earlier, Config now, Optional<String> replicator) {
    if (earlier.replica().isSameDatabase(now.replica())) {
      return;
    }
    // A new site, or a new copy, may come before those that are kept.
    boolean keepsACopy =
        now.copies().stream()
            .anyMatch(
                copy ->
                    earlier.copies().stream()
                        .anyMatch(old -> old.uri().isSameDatabase(copy.uri())));
    Database replica = Database.replica(now.replica());
    try (Scope scope = new Scope()) {
      Optional<String> found =
          new Installation(replica.open(scope, "check"))
              .ofAnyFormat()
              .stored()
              .map(Installation.Stored::id);
      if (replicator.isEmpty() || (found.isEmpty() ? !keepsACopy : !found.equals(replicator))) {
        throw new ConfigException(
            "the data directory belongs to another replica",
            "The directory was last used for " + earlier.replica() + ".",
            "Check the replica's URI. To start over, run \"tidemark destroy\" first.");
      }
    } catch (SQLException e) {
      throw new ConfigException(List.of(replica.cannotUse(e)));
    }
  }

  private void checkAll(Scope scope) {
    if (config.source() instanceof DatabaseUri uri && uri.isSameDatabase(config.replica())) {
      problems.add(
          new Problem(
              "the source and the replica are the same database",
              "",
              "Give --replica a new database; it may be in the same server."));
      return;
    }
    try {
      Session session = replica.open(scope, "check");
      Optional<Problem> retirement = RetiredCheck.problem(session, replica.uri());
      Optional<Problem> promotion =
          PromotedCheck.problem(session, replica.uri()).or(() -> retirement);
      if (promotion.isPresent()) {
        promoted = true;
        problems.add(promotion.get());
        return;
      }
      Installation installation = new Installation(session).ofAnyFormat();
      Optional<Installation.Stored> stored = installation.stored();
      Optional<Setup> setup = stored.flatMap(Setup::in);
      setup.ifPresent(found -> problems.addAll(found.conflictsWith(config)));
      Layouts.problems(first, session).forEach(found -> problems.add(about(first, found)));
      if (FullResyncRequest.on(session).isPresent()) {
        return; // FullResync checks the source, and waits where this would end the process.
      } else if (setup.isPresent()) {
        checkSlot(scope, setup.get());
        return;
      }
      // A table that the replica cannot create does not stop a start: only "check" refuses that.
      checkSource(scope, stored.isPresent());
      List<Problem> onReplica = problemsOf(installation);
      onReplica.forEach(found -> problems.add(about(first, found)));
      ClusterBootstrap.firstCopies(config).stream()
          .skip(1)
          .forEach(copy -> checkShard(scope, copy));
      config.sites().forEach(site -> problems.addAll(new SiteLocaleCheck(site).problems()));
    } catch (SQLException e) {
      checkSource(scope, true);
      failed(e, replica.cannotUse(e));
    }
  }

  private List<Problem> problemsOf(Installation installation) throws SQLException {
    List<Problem> found =
        new ArrayList<>(installation.suitability().copyProblems(config.apply().connections()));
    if (sourceEncoding.isPresent()) {
      found.addAll(installation.suitability().encodingProblems(sourceEncoding.get()));
    }
    return found;
  }

  /** What messages call a copy. */
  static String label(Copy copy) {
    return copy.name().equals(Site.DEFAULT) ? "replica" : "copy " + copy.name();
  }

  static Problem about(Copy copy, Problem found) {
    return copy.name().equals(Site.DEFAULT) ? found : found.about(label(copy));
  }

  private void checkShard(Scope scope, Copy copy) {
    Database database = new Database(label(copy), copy.uri());
    try {
      for (Problem found :
          problemsOf(new Installation(database.open(scope, "check")).ofAnyFormat())) {
        problems.add(about(copy, found));
      }
    } catch (SQLException e) {
      failed(e, database.cannotUse(e));
    }
  }

  /** {@code mayHaveSlot} means that an earlier start of ours may itself hold the last free slot. */
  private void checkSource(Scope scope, boolean mayHaveSlot) {
    try {
      List<?> question = List.of(config.source(), config.selection(), mayHaveSlot);
      Optional<Passed> earlier =
          Optional.ofNullable(FOR_CAPTURE.getAndSet(null))
              .filter(passed -> passed.question().equals(question))
              .filter(passed -> System.nanoTime() - passed.atNanos() < PASSED_FOR.toNanos());
      Source.Inspection found =
          earlier.isPresent() ? earlier.get().found() : source.inspect(scope, mayHaveSlot);
      inspection = Optional.of(new Passed(question, found, System.nanoTime()));
      isSourceRight = true;
      sourceEncoding = Optional.of(found.encoding());
      problems.addAll(found.problems());
      problems.addAll(found.unknownTables());
      unfitTables.addAll(found.unfitTables());
      problems.addAll(ClusterBootstrap.planner(config).problems(found.catalog().tables()));
    } catch (IOException | SQLException e) {
      failed(e, source.cannotUse(e));
    }
  }

  private void checkSlot(Scope scope, Setup setup) {
    try {
      source.released(scope, setup.slot());
      isSourceRight = true;
    } catch (ConfigException e) {
      problems.addAll(e.problems());
    } catch (ProblemException e) {
      // The slot is lost. What the queues hold can still be applied, and the replica served.
      outages.addAll(e.problems());
      slotLost = true;
    } catch (IOException | SQLException e) {
      failed(e, source.cannotUse(e));
    }
  }

  private void failed(Exception failure, Problem explained) {
    boolean away =
        !(failure instanceof SQLException sql)
            || Database.isUnavailable(sql)
            || Database.isOutOfResources(sql);
    (away ? outages : problems).add(explained);
  }
}
