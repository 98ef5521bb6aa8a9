package tidemark.node.bootstrap.setup;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.TextColumns;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.security.CertificateFolder;
import tidemark.node.base.task.Scope;
import tidemark.node.io.definitions.DefinitionReader;
import tidemark.node.io.definitions.TextSearch;
import tidemark.node.io.promotion.PromotionReadiness;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ReplicaSuitability;
import tidemark.node.io.replica.SiteLocaleCheck;
import tidemark.node.io.replica.StoredLayout;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.follow.NotCarried;
import tidemark.node.io.replica.layouts.LayoutChoice;
import tidemark.node.io.replica.layouts.Layouts;
import tidemark.node.io.sequence.SequenceAdvice;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceCatalog;
import tidemark.node.io.source.objects.SourceObjects;
import tidemark.node.io.source.physical.DecoderChoice;

/**
 * What {@code tidemark check} finds. {@link Preflight} checks only what a start requires; this also
 * visits every head and copy, and warns of what is merely unwise.
 *
 * @param setUp whether the initial sync has been done
 * @param decoding null if the source is not a PostgreSQL server that answers
 * @param protection null without keepers
 */
public record CheckFindings(
    boolean setUp,
    List<Server> servers,
    List<LayoutChoice> layouts,
    DecoderChoice decoding,
    KeeperCheck protection,
    List<Problem> errors,
    List<Problem> warnings) {
  /** It is written as JSON, so the version of a server that does not answer is null. */
  public record Server(String role, String uri, String version, boolean tls) {}

  public static CheckFindings of(Config config) {
    return new Collector(config).collect();
  }

  public CheckFindings withErrors(List<Problem> more) {
    return new CheckFindings(
        setUp,
        servers,
        layouts,
        decoding,
        protection,
        Stream.concat(errors.stream(), more.stream()).toList(),
        warnings);
  }

  /** What is wrong with the heads and copies that are about to be added to a running replicator. */
  public static List<Problem> ofAdded(Config config, List<DatabaseUri> added) {
    return added.isEmpty() ? List.of() : new Collector(config).collectOf(added);
  }

  @JsonProperty
  public boolean ok() {
    return errors.isEmpty();
  }

  private static final class Collector {
    @FunctionalInterface
    private interface Check {
      void at(Scope scope, Session session) throws SQLException;
    }

    private final Config config;
    private final List<Server> servers = new ArrayList<>();
    private final Set<Problem> errors = new LinkedHashSet<>();
    private final Set<Problem> warnings = new LinkedHashSet<>();
    private TextSearch textSearch = TextSearch.UNALTERED;
    private Catalog sourceCatalog = Catalog.EMPTY;
    private Optional<List<String>> replicatorsOnSource = Optional.empty();
    private boolean setUp;
    private DecoderChoice decoding;

    /** The replicator that each head and copy belongs to, if any. */
    private final Map<DatabaseUri, String> owners = new LinkedHashMap<>();

    /** The first address at which each database has answered. */
    private final Map<String, DatabaseUri> addresses = new HashMap<>();

    Collector(Config config) {
      this.config = config;
    }

    CheckFindings collect() {
      try {
        errors.addAll(Preflight.check(config, false).unfitTables());
      } catch (ProblemException e) {
        errors.addAll(e.problems());
      }
      if (config.source() instanceof DatabaseUri uri) {
        visit(
            "source",
            uri,
            (scope, session) -> {
              errors.addAll(Source.of(config).obstaclesToReading(scope));
              source(scope, session);
              definitions(Database.source(uri).open(scope, "check"));
              decoder(Database.source(uri), session);
            });
      }
      config.sites().forEach(site -> visit(site, site.servers()));
      if (errors.isEmpty()) {
        warnings.addAll(PromotionReadiness.warnings(config));
      }
      leftovers();
      nodes();
      KeeperCheck protection = config.keepWal().isOn() ? KeeperCheck.of(config) : null;
      return new CheckFindings(
          setUp,
          servers,
          LayoutChoice.askAll(config),
          decoding,
          protection,
          List.copyOf(errors),
          List.copyOf(warnings));
    }

    List<Problem> collectOf(List<DatabaseUri> added) {
      // The others may be down. They are asked only so that none is added under a second address.
      if (config.source() instanceof DatabaseUri uri) {
        visit("source", uri, this::source);
      }
      config.servers().stream()
          .filter(uri -> !added.contains(uri))
          .forEach(uri -> visit("replica", uri, (scope, session) -> {}));
      errors.clear();
      List<Site> sites =
          config.sites().stream()
              .filter(site -> site.servers().stream().anyMatch(added::contains))
              .toList();
      sites.forEach(site -> visit(site, added));
      errors.addAll(new DifferenceCheck(config.withSites(sites)).refusals(true));
      return List.copyOf(errors);
    }

    private void visit(Site site, List<DatabaseUri> chosen) {
      errors.addAll(new SiteLocaleCheck(site).problems());
      site.heads().stream()
          .filter(chosen::contains)
          .forEach(head -> visit("head", head, (scope, session) -> head(site, head, session)));
      for (Copy copy : site.copies()) {
        if (chosen.contains(copy.uri())) {
          visit(Preflight.label(copy), copy.uri(), (scope, session) -> copy(copy, session));
        }
      }
    }

    private void visit(String role, DatabaseUri uri, Check look) {
      Database database = role.equals("source") ? Database.source(uri) : new Database(role, uri);
      Server server = new Server(role, uri.toString(), null, false);
      try (Scope scope = new Scope()) {
        Session session = database.open(scope, "check");
        server =
            new Server(
                role,
                uri.toString(),
                session.text("SHOW server_version").split(" ")[0],
                session.queryBoolean("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"));
        checkIsAnother(uri, session);
        look.at(scope, session);
        textSearch.differenceOn(session, "the " + role + " at " + uri).ifPresent(warnings::add);
        if (!role.equals("source") && session.hasRelation("tidemark.not_carried")) {
          NotCarried.on(session, "the " + role).ifPresent(warnings::add);
        }
      } catch (SQLException e) {
        errors.add(database.cannotUse(e));
      } catch (ProblemException e) {
        errors.addAll(e.problems());
      }
      servers.add(server);
    }

    /** A clone has the same system identifier, but has not started in the same microsecond. */
    private void checkIsAnother(DatabaseUri uri, Session session) throws SQLException {
      String identity =
          session.text(
              "SELECT concat_ws('/', extract(epoch FROM pg_postmaster_start_time()), oid, datname) FROM pg_database WHERE datname = current_database()");
      DatabaseUri first = addresses.putIfAbsent(identity, uri);
      if (first != null && !first.isSameDatabase(uri)) {
        errors.add(
            new Problem(
                "%s and %s are the same database".formatted(first, uri),
                "",
                "The source and each head and copy need a database of their own."));
      }
    }

    private void source(Scope scope, Session session) throws SQLException {
      warnings.addAll(Source.of(config).advice(scope));
      warnings.addAll(SequenceAdvice.warnings(session));
      textSearch = TextSearch.ofSource(session);

      replicatorsOnSource =
          Optional.of(
              SourceObjects.find(session).stream().map(SourceObjects.Found::replicator).toList());
      errors.addAll(new SourceCatalog(config.selection()).patternMistakes(session).errors());
      if (new DifferenceCheck(config).missesTimeZone()) {
        warnings.add(
            new Problem(
                "Tidemark's role cannot see the source's time zone, so the replica keeps its own",
                "The role or its connection string has a zone of its own, which hides the server's.",
                "Give the database its zone, as in: ALTER DATABASE %s SET timezone = 'UTC';"
                    .formatted(Sql.name(session.text("SELECT current_database()")))));
      }
      sourceCatalog =
          new SourceCatalog(config.selection())
              .describeAllSteadily(session)
              .applyTo(Catalog.EMPTY)
              .catalog();
    }

    /** Without them the rows arrive, but not the grants, views and routines that readers need. */
    private void definitions(Session source) throws SQLException {
      DefinitionReader reader = new DefinitionReader(source);
      try {
        if (reader.tryRead().isEmpty()) {
          reader.obstacle().ifPresent(errors::add);
        }
        reader.shortfall().ifPresent(warnings::add);
      } catch (SQLException e) {
        if (Database.isUnavailable(e)) {
          throw e;
        } else if (errors.isEmpty()) { // Or it only follows from a missing right.
          errors.add(DefinitionReader.failure(e));
        }
      }
    }

    private void decoder(Database source, Session session) throws SQLException {
      List<Integer> tables = sourceCatalog.tables().stream().map(Table::id).toList();
      decoding = DecoderChoice.find(source, session, config.decoding(), tables);
      warnings.addAll(decoding.warnings(session, config.decoding()));
      if (config.keepWal().isOn()) {
        errors.addAll(KeeperCheck.errors(config, session, tables));
        warnings.addAll(KeeperCheck.warnings(config, session));
      }
    }

    /** On an empty database, tries to create the source's types. One in use already has them. */
    private void types(Session session, UnaryOperator<Problem> about) throws SQLException {
      ReplicaSuitability replicaSuitability = new ReplicaSuitability(session);
      if (replicaSuitability.contents().isEmpty() && replicaSuitability.isWritable()) {
        replicaSuitability.tryTypes(sourceCatalog).stream().map(about).forEach(errors::add);
      }
      warnings.addAll(TextColumns.warnings(sourceCatalog));
    }

    private void head(Site site, DatabaseUri uri, Session session) throws SQLException {
      if (session.hasRelation("tidemark_data.head")) {
        session
            .texts("SELECT replicator FROM tidemark_data.head")
            .forEach(id -> owners.put(uri, id));
      }
      types(session, found -> found.about("the head at " + uri));
      new ReplicaSuitability(session)
          .headProblems(site.heads().size() > 1)
          .forEach(found -> errors.add(found.about("the head at " + uri)));
    }

    private void copy(Copy copy, Session session) throws SQLException {
      new ReplicaSuitability(session)
          .advice(sourceCatalog, LockBudget.locksOfBatches(session))
          .forEach(advice -> warnings.add(Preflight.about(copy, advice)));
      Layouts.advice(config.site(copy.site()), session)
          .forEach(it -> warnings.add(Preflight.about(copy, it)));
      Layouts.problems(copy, session).forEach(it -> errors.add(Preflight.about(copy, it)));
      Installation installation = new Installation(session).ofAnyFormat();
      setUp |= Setup.on(installation).isPresent();
      installation.stored().ifPresent(stored -> owners.put(copy.uri(), stored.id()));
      installation.checkNotAnotherShard(copy);
      if (copy.uri().equals(config.replica())) {
        firstCopy(installation);
      }
      for (Problem found : installation.suitability().copyProblems(config.apply().connections())) {
        errors.add(Preflight.about(copy, found));
      }
      types(session, found -> Preflight.about(copy, found));
    }

    private void firstCopy(Installation first) throws SQLException {
      if (StoredLayout.of(first.session()).filter(StoredLayout::isOutdated).isPresent()) {
        warnings.add(
            new Problem(
                "the replica is from an older release of Tidemark",
                "This release upgrades it when it starts, and the older one then refuses it.",
                "See docs/operating/upgrading.md."));
        Setup.on(first)
            .flatMap(older -> SourceUpgradeCheck.obstacle(config, older.slot()))
            .ifPresent(errors::add);
        if (Setup.on(first).isPresent()) {
          errors.addAll(new NewlyUnfitTables(config).refusals());
        }
      }
      try (Scope scope = new Scope()) {
        new ClonedReplicaCheck(config, Source.of(config)).checkUnlessFed(first);
        if (first.stored().isEmpty() && replicatorsOnSource.isPresent()) {
          try {
            new SurvivingCopies(config, Source.of(config)).find(scope, Optional.empty());
          } catch (ProblemException e) {
            warnings.addAll(e.problems()); // A start with the data directory is not held up.
          }
        }
      } catch (ProblemException e) {
        errors.addAll(e.problems());
      }
    }

    /** The first copy's own replicator is left to {@link Preflight}. */
    private void leftovers() {
      owners.forEach(
          (uri, id) -> {
            if (!id.equals(owners.get(config.replica()))
                && replicatorsOnSource.filter(known -> !known.contains(id)).isPresent()) {
              errors.add(
                  new Problem(
                      uri + " belongs to a Tidemark that the source does not have",
                      "The database may be left from before \"tidemark destroy\".",
                      "Put a new, empty database in its place."));
            }
          });
    }

    private void nodes() {
      int bookies = config.membersWith(NodeConfig.Role.QUEUE).size();
      if (bookies > 1 && config.queue().replicationFactor() == 1) {
        warnings.add(
            new Problem(
                "each frame is stored on only one of the %d queue nodes".formatted(bookies),
                "queue.copies is 1, which is the default with fewer than three.",
                "To outlive the loss of one, have three queue nodes, and leave queue.copies out."));
      }
      if (config.tls().isEmpty() && !config.members().stream().allMatch(Collector::isOnLoopback)) {
        warnings.add(
            new Problem(
                "nodes beyond loopback will not start without TLS",
                "",
                "Add a [tls] section and run \"tidemark certs\", or start them with --insecure."));
      }
      config
          .tls()
          .map(folder -> new CertificateFolder(folder).trusted())
          .filter(file -> !Files.isReadable(file))
          .ifPresent(
              file ->
                  errors.add(
                      new Problem(
                          "cannot read " + file,
                          "",
                          "Run \"tidemark certs\" once, and hand out its files.")));
    }

    private static boolean isOnLoopback(NodeConfig member) {
      InetSocketAddress address = member.linkAddress();
      return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }
  }
}
