package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Accepted;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.DatabaseLocale;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.ServerDifferences;
import tidemark.node.io.replica.ServerDifferences.Difference;

/**
 * Looks for {@link ServerDifferences} on the servers of a configuration. One that does not answer
 * is skipped, and checked when the gate connects to it or builds it.
 */
public record DifferenceCheck(Config config) {
  private static final Map<String, String> BRIEFLY =
      Map.of("loginTimeout", "3", "socketTimeout", "5");

  private record Model(DatabaseLocale locale, DatabaseSettings settings) {}

  private interface Question<T> {
    Optional<T> ask(Session session) throws SQLException;
  }

  /** The refusals of all copies and heads, compared with the source if {@code withSource}. */
  List<Problem> refusals(boolean withSource) {
    Optional<Model> source = withSource ? source() : Optional.empty();
    List<Difference> found =
        config.sites().stream()
            .flatMap(site -> site.servers().stream().map(uri -> Map.entry(site, uri)))
            .toList()
            .parallelStream()
            .flatMap(server -> of(server.getKey(), server.getValue(), source).stream())
            .distinct()
            .toList();
    Optional<Difference> unreported = source.isPresent() ? unreportedDdl() : Optional.empty();
    return ServerDifferences.refusals(
        Stream.concat(unreported.stream(), found.stream()).toList(), config.accepted());
  }

  boolean missesTimeZone() {
    return source().filter(source -> !source.settings().hasTimeZone()).isPresent();
  }

  private Optional<Difference> unreportedDdl() {
    Accepted.Kind kind = Accepted.Kind.EVENT_TRIGGERS_OFF;
    if (config.accepted().has(kind) || !(config.source() instanceof DatabaseUri uri)) {
      return Optional.empty();
    }
    String query = Sql.load(DifferenceCheck.class, "event-triggers-off.sql");
    return ask(Database.source(uri), session -> Optional.of(session.texts(query)))
        .filter(whom -> !whom.isEmpty())
        .map(
            whom ->
                new Difference(
                    kind.entry(),
                    "event_triggers is off on the source for " + String.join(", ", whom),
                    "Tidemark would miss their DDL if it is undone, as when a partition is made and dropped again.",
                    "Reset event_triggers with ALTER ROLE, ALTER DATABASE or ALTER SYSTEM."));
  }

  /**
   * Fails if a database that is about to be filled differs. If the source is down, a copy that is
   * in use stands for it.
   */
  public void admit(Site site, DatabaseUri uri, Session session) throws SQLException {
    ServerDifferences server = new ServerDifferences(config.accepted(), site, uri, session);
    List<Difference> found = new ArrayList<>(server.own());
    Optional<DatabaseLocale> model =
        config.source() instanceof DatabaseUri
            ? source().map(Model::locale).or(() -> localeInUseBeside(uri))
            : Optional.empty();
    if (model.isPresent()) {
      server.inLocale(model.get()).ifPresent(found::add);
    }
    if (!found.isEmpty()) {
      throw new ProblemException(ServerDifferences.refusals(found, config.accepted()));
    }
  }

  private List<Difference> of(Site site, DatabaseUri uri, Optional<Model> source) {
    Question<List<Difference>> differences =
        session -> {
          if (PromotedCheck.problem(session, uri).isPresent()) {
            return Optional.empty();
          }
          ServerDifferences server = new ServerDifferences(config.accepted(), site, uri, session);
          List<Difference> found = new ArrayList<>(server.own());
          if (source.isPresent()) {
            server.inLocale(source.get().locale()).ifPresent(found::add);
            found.addAll(server.inSettings(source.get().settings()));
          }
          return Optional.of(found);
        };
    return ask(Database.replica(uri), differences).orElse(List.of());
  }

  private Optional<Model> source() {
    return config.source() instanceof DatabaseUri uri
        ? ask(
            Database.source(uri).showingItsZone(),
            session ->
                Optional.of(
                    new Model(DatabaseLocale.of(session), DatabaseSettings.ofSource(session))))
        : Optional.empty();
  }

  private Optional<DatabaseLocale> localeInUseBeside(DatabaseUri uri) {
    Question<DatabaseLocale> ifInUse =
        session ->
            session.hasRelation("tidemark_data.setup")
                ? Optional.of(DatabaseLocale.of(session))
                : Optional.empty();
    return config.copies().stream()
        .filter(copy -> !copy.uri().equals(uri))
        .flatMap(copy -> ask(Database.replica(copy.uri()), ifInUse).stream())
        .findFirst();
  }

  private static <T> Optional<T> ask(Database database, Question<T> question) {
    try (Scope scope = new Scope()) {
      return question.ask(database.open(scope, "check", BRIEFLY));
    } catch (SQLException e) {
      return Optional.empty();
    }
  }
}
