package tidemark.node.command.promote;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.setup.FullResyncRequest;
import tidemark.node.command.promote.contents.ContentsCopy;
import tidemark.node.command.promote.contents.SourceContents;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.command.promote.convert.ConversionSteps;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.head.ForeignServer;
import tidemark.node.io.source.objects.SourceStop;

/** One attempt at promoting a site. It resumes from wherever an earlier one stopped. */
public final class Promotion {
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(5);

  private final Scope scope;
  private final ProgressListener listener;
  private final ReachableServers reachable;

  /** The servers that it was given, and other copies that have not answered. */
  private final List<DatabaseUri> tried;

  private boolean acceptsOldGrants;
  private PromotionChoice choice = PromotionChoice.NONE;
  private boolean goesBack;
  private boolean canQueuesGoBack;
  private List<String> doubtsOfHead = List.of();
  private List<Site> otherSites = List.of();
  private List<String> warnedOf = List.of();
  private volatile Optional<OldSource> source = Optional.empty();
  private volatile Optional<Config> planned = Optional.empty();

  /** {@code servers} are the site's heads and copies. Not all have to answer. */
  public Promotion(Scope scope, List<DatabaseUri> servers, ProgressListener listener)
      throws Exception {
    this.scope = scope;
    this.listener = listener;
    tried = new ArrayList<>(servers);
    reachable = new ReachableServers(scope, servers, listener);
  }

  /** A single server, or a head and the copies that it reads. */
  public static List<DatabaseUri> serversBehind(DatabaseUri readerEndpoint) {
    Database database = Database.replica(readerEndpoint);
    try (Scope scope = new Scope()) {
      List<DatabaseUri> servers = new ArrayList<>(List.of(readerEndpoint));
      servers.addAll(ForeignServer.copiesRead(database.open(scope, "check")));
      return servers;
    } catch (SQLException e) {
      throw new ProblemException(List.of(database.cannotUse(e)));
    }
  }

  /** For a planned promotion that has failed, however early: says how to open a closed source. */
  public static void warnIfSourceIsClosed(DatabaseUri source, ProgressListener listener) {
    try (Scope asking = new Scope()) {
      Database.source(source).open(asking, "promote");
    } catch (SQLException e) {
      if (SourceStop.refused(e)) {
        Problem closed = SourceStop.foundClosed(source);
        listener.say("WARNING: %s. %s".formatted(closed.message(), closed.hint()));
      }
    }
  }

  /** For a site that is not fenced yet. */
  public void checkBelongsTo(String replicator) throws SQLException {
    reachable.checkBelongTo(replicator);
  }

  /**
   * For a site that is not fenced yet, and was found through its head. Names the servers, and fails
   * if they are evidently another head's.
   */
  public void checkCopiesOfHead() throws SQLException, InterruptedException {
    if (reachable.servers().size() > 1) {
      listener.say(
          "These servers will stop being a replica: %s."
              .formatted(reachable.servers().stream().map(SiteServer::uri).toList()));
    }
    ForeignHeadCheck.check(reachable.servers());
  }

  /** For a site that has a state, and was found through its head. */
  public void checkHeadNotReplaced() throws SQLException {
    doubtsOfHead = ReplacedHeadCheck.check(reachable, tried);
  }

  /** The inputs of an earlier attempt, if one got as far as fencing the servers. */
  public Optional<PromotionInputs> begun() throws SQLException {
    return storedAnywhere("basis", PromotionInputs.class).stream().findFirst();
  }

  /**
   * For a site that has no state but the one from before it began to be filled anew: the inputs
   * with which to promote that. Empty for any other site.
   *
   * @param withQueues whether the operator expects what the queues hold, which a rebuild may yet
   *     bring
   */
  public Optional<PromotionInputs> ofFormerState(boolean sourceLost, boolean withQueues)
      throws SQLException {
    FormerStates former = new FormerStates(reachable);
    if (!former.areNeeded()) {
      return Optional.empty();
    }
    Lsn lsn = former.lsn();
    if (!sourceLost || (withQueues && !former.isResyncOfAll())) {
      throw new ProblemException(
          "the replica is being filled anew",
          "Until that is done, it has only its state from before, at %s.".formatted(lsn),
          "Let the sync finish. If it cannot, promote that state: add --source-lost, and name the replica or its head with --replica.");
    }
    String note =
        "The replica was being filled anew, so it goes back to its state from before that, at %s. What the unfinished sync had brought is discarded."
            .formatted(lsn);
    goesBack = true;
    return Optional.of(PromotionInputs.ofLostSource(Lsn.ZERO, List.of(note), 0));
  }

  /** The drain would set it off, and leave it half done. None begins while this copy is away. */
  public static void checkNoResyncIsPending(DatabaseUri firstCopy) {
    boolean pending;
    try (Scope asking = new Scope()) {
      pending =
          FullResyncRequest.on(
                  Database.replica(firstCopy)
                      .open(asking, "check")
                      .withNetworkTimeout(CHECK_TIMEOUT))
              .isPresent();
    } catch (SQLException e) {
      return;
    }
    if (pending) {
      throw new ProblemException(
          "a resync of all tables has been requested",
          "Nothing was changed.",
          "Start Tidemark, resume it if it is paused, and promote once that resync is done.");
    }
  }

  /** What the operator should know before agreeing. Fails if the site cannot be promoted. */
  public List<String> previewWarnings(boolean sourceLost, boolean withQueues) throws SQLException {
    ReachableServers.Best best = reachable.best();
    List<String> lines = new ArrayList<>();
    lines.add(
        "To be promoted: %s, now at %s.".formatted(best.primary().uri(), best.resolved().lsn()));
    if (best.shards().size() > 1) {
      GatheringRoom room = GatheringRoom.on(best.primary(), best.shards());
      room.require();
      lines.add(room.describe());
    }
    for (SiteServer server : reachable.servers()) {
      if (server.isHead()) {
        RetiredServers.ownObjects(server).ifPresent(lines::add);
      }
    }
    reachable.absent().forEach(problem -> lines.add("Left as it is: " + problem.message() + "."));
    OwnerCheck.warning(best.primary().session()).ifPresent(lines::add);
    lines.addAll(new PreFenceChecks(best).preview(!sourceLost));
    for (SiteServer shard : best.shards()) {
      shard.warningOfRestore().ifPresent(lines::add);
    }
    if (!withQueues) {
      reachable.check(best, Lsn.ZERO);
      lines.addAll(reachable.doubts(best));
      lines.addAll(doubtsOfHead);
    }
    return lines;
  }

  /** Returns the warnings about the sites that have been promoted already. */
  public List<String> askOtherSites(Config config, Site chosen) throws InterruptedException {
    otherSites =
        config.sites().stream().filter(site -> !site.name().equals(chosen.name())).toList();
    warnedOf = OtherSites.ask(otherSites).warnings();
    return warnedOf;
  }

  /** Applies all that the queues hold. */
  public PromotionInputs drainQueues(Config config) throws SQLException, InterruptedException {
    canQueuesGoBack = config.canQueuesGoBack();
    return new ReplicationDrain(config, reachable, listener).toGate(!choice.atLastWhole());
  }

  /**
   * Stops the source, and applies all that it committed. Unless {@link #run} then fences the site,
   * the source takes writes again when the scope ends.
   */
  public PromotionInputs drainSource(Config config)
      throws IOException, SQLException, InterruptedException {
    planned = Optional.of(config);
    source = Optional.of(OldSource.open(scope, (DatabaseUri) config.source(), listener));
    return new ReplicationDrain(config, reachable, listener).everything(scope, source.get());
  }

  /**
   * The inputs with which to resume. If the source of a planned promotion has been opened again
   * before the site was, it may have commits that the fenced site will never get.
   */
  public PromotionInputs resumed(
      PromotionInputs inputs, Optional<DatabaseUri> uri, boolean sourceLost) throws SQLException {
    if (inputs.sourceLost() || hasOpened()) {
      return inputs;
    }
    Optional<String> stop = uri.flatMap(Promotion::versionOfStop);
    if (stop.isEmpty()) {
      return store(inputs.withoutWitness());
    } else if (stop.get().equals(inputs.stop())) {
      return inputs;
    } else if (!sourceLost) {
      throw new ProblemException(
          "the source has been opened to its clients, or altered, since this promotion stopped it",
          "The replica is fenced, and cannot get what the source has committed since.",
          "To promote it without those commits, add --source-lost.");
    }
    return store(
        PromotionInputs.ofLostSource(
            inputs.gate(), List.of("The source was opened again during the promotion."), 0));
  }

  private PromotionInputs store(PromotionInputs inputs) throws SQLException {
    for (SiteServer server : fenced()) {
      server.session().call("UPDATE tidemark.promotion SET basis = ?", Json.write(inputs));
    }
    return inputs;
  }

  private static Optional<String> versionOfStop(DatabaseUri source) {
    try (Scope asking = new Scope()) {
      return Optional.of(SourceStop.connect(asking, source, "promote").version());
    } catch (SQLException | ProblemException e) {
      return Optional.empty(); // A promotion that has begun needs no source.
    }
  }

  private boolean hasOpened() throws SQLException {
    for (SiteServer server : fenced()) {
      if (server
          .session()
          .queryBoolean(
              "SELECT bool_and(done) FROM tidemark.promotion_step WHERE phase = ? AND on_failure = 'STOP'",
              ConversionPhase.OPEN.name())) {
        return true;
      }
    }
    return false;
  }

  private List<SiteServer> fenced() throws SQLException {
    List<SiteServer> fenced = new ArrayList<>();
    for (SiteServer server : reachable.servers()) {
      if (PromotedCheck.isPromoted(server.session())) {
        fenced.add(server);
      }
    }
    return fenced;
  }

  /** Returns the inputs as they are stored. */
  private PromotionInputs fence(PromotionInputs given) throws SQLException {
    PromotionInputs inputs =
        source.isPresent() ? given.withStop(source.get().keepStopped()) : given;
    try {
      for (SiteServer server : reachable.servers()) {
        server.fence(inputs);
      }
    } catch (SQLException e) {
      if (!Database.isUnavailable(e)) {
        reachable.servers().get(0).session().execute("ROLLBACK");
        if (!PromotedCheck.isPromoted(reachable.servers().get(0).session())) {
          source.ifPresent(OldSource::fenceFailed);
        }
      }
      throw e;
    }
    return inputs;
  }

  /**
   * Has the grants made even if the source's last DDL, which may have revoked one, was not read.
   */
  public void acceptOldGrants() {
    acceptsOldGrants = true;
  }

  /** Says what may be given up if tables are missing. */
  public void choose(PromotionChoice chosen) {
    choice = chosen;
  }

  /** The drain of a stopped source has ended with every table open, and no later commit counts. */
  private PromotionChoice choiceFor(PromotionInputs inputs) {
    return inputs.planned() ? new PromotionChoice(true, choice.without()) : choice;
  }

  public PromotionReport run(PromotionInputs inputs) throws Exception {
    long started = System.nanoTime();
    List<String> doubts = new ArrayList<>(doubtsOfHead);
    for (SiteServer server : reachable.servers()) {
      server.closeTablesThatARestoreLeftEmpty();
    }
    if (goesBack && !new FormerStates(reachable).areNeeded()) {
      throw new ProblemException(
          "the replica has finished its sync meanwhile",
          "Nothing was changed.",
          "Run \"tidemark promote\" again, to promote its new state.");
    } else if (goesBack) {
      new FormerStates(reachable).check(choice);
      GatheringRoom.require(new FormerStates(reachable).shards());
      checkOtherSites(
          Optional.of(new FormerStates(reachable).lsn()), reachable.servers().get(0).uri());
    } else if (begun().isEmpty()) {
      ReachableServers.Best best = reachable.best(inputs.gate());
      reachable.check(best, inputs.gate());
      Lsn end = reachable.endings(best).choose(choiceFor(inputs)).lsn();
      if (!inputs.planned()) {
        UnknownPartitions.check(best.shards().get(0).session(), end, choice);
      }
      new PreFenceChecks(best).beforeFencing(inputs);
      // Queues prove nothing if they may have been restored together with the replica.
      if (inputs.gate().equals(Lsn.ZERO) || canQueuesGoBack) {
        doubts.addAll(reachable.doubts(best));
      }
      Lsn last = Lsn.ZERO;
      for (SiteServer shard : best.shards()) {
        last = last.max(shard.lastCommit());
      }
      checkOtherSites(
          inputs.sourceLost() ? Optional.of(last) : Optional.empty(), best.primary().uri());
    }
    PromotionInputs complete = planned.isPresent() ? withContents(inputs, planned.get()) : inputs;
    return convert(fence(complete.withNotes(doubts)), started);
  }

  /** Copies what the WAL does not carry, while the source can still be given back. */
  private PromotionInputs withContents(PromotionInputs inputs, Config config)
      throws IOException, SQLException {
    ReachableServers.Best best = reachable.best(inputs.gate());
    Session closed = source.orElseThrow().session();
    SourceContents contents = new PreFenceChecks(best).contentsOf(closed, inputs, config);
    if (!contents.tables().isEmpty() || contents.largeObjects() > 0) {
      listener.say("copying the rows of unlogged tables, and large objects");
    }
    new ContentsCopy(closed, best.primary().session(), inputs.gate()).stage(contents);
    return inputs.withContents(contents);
  }

  /**
   * The last thing before the fence.
   *
   * @param last the site's last commit, if the source is lost. A source that is stopped for this
   *     site has settled the matter, and its writers should not wait for sites that are away.
   */
  private void checkOtherSites(Optional<Lsn> last, DatabaseUri chosen)
      throws SQLException, InterruptedException {
    OtherSites others =
        OtherSites.askBeforeFencing(
            last.isPresent() ? otherSites : List.of(), reachable.servers(), chosen, listener);
    others.warnings().stream().filter(each -> !warnedOf.contains(each)).forEach(listener::say);
    last.ifPresent(lsn -> others.checkNoneHas(lsn, chosen));
  }

  private PromotionReport convert(PromotionInputs inputs, long started) throws Exception {
    ChosenServers chosen = ChosenServers.among(reachable, decide(inputs));
    for (SiteServer server : chosen.unused()) {
      RetiredServers.retire(server, chosen.primary());
    }
    for (SiteServer server : chosen.all()) {
      server.session().withNetworkTimeout(Duration.ZERO);
    }
    if (inputs.contents() != null && chosen.primary().stored("notes", String[].class).isEmpty()) {
      ContentsCopy.bring(
          inputs.contents(),
          inputs.gate(),
          reachable.servers().stream().map(SiteServer::session).toList(),
          chosen.primary().session());
    }
    new PromotionPlanner(chosen, inputs, choice).run();
    new Gathering(chosen, listener).run();
    Map<SiteServer, StepRunner> runners = new LinkedHashMap<>();
    for (SiteServer server : chosen.all()) {
      runners.put(server, new StepRunner(server));
      if (acceptsOldGrants) {
        ConversionSteps.acceptOldGrants(server.session());
      }
    }
    run(ConversionPhase.ORDER, runners);
    run(ConversionPhase.CONVERT, runners);
    run(ConversionPhase.OPEN, runners);
    double conversion = (System.nanoTime() - started) / 1e9;
    listener.say("%s takes writes, from LSN %s on".formatted(chosen.primary().uri(), lsn(chosen)));
    finish(runners);
    boolean putOff = false;
    for (StepRunner runner : runners.values()) {
      putOff |= runner.becomePatient();
    }
    if (putOff) {
      listener.say("running the steps that were put off; their tables refuse writes until then");
      run(ConversionPhase.CONVERT, runners);
      run(ConversionPhase.OPEN, runners);
      finish(runners);
    }
    return chosen.report(inputs, conversion);
  }

  private void finish(Map<SiteServer, StepRunner> runners) throws Exception {
    // The conversion comes again for what had to wait for an index, such as its comment.
    for (ConversionPhase phase :
        List.of(
            ConversionPhase.UNIQUE_INDEXES,
            ConversionPhase.OTHER_INDEXES,
            ConversionPhase.CONVERT,
            ConversionPhase.VALIDATION,
            ConversionPhase.FOREIGN_KEYS,
            ConversionPhase.REFRESH)) {
      run(phase, runners);
    }
    run(ConversionPhase.TIDY, runners);
  }

  private static Lsn lsn(ChosenServers chosen) {
    return chosen.decision().finalLsn();
  }

  private PromotionDecision decide(PromotionInputs inputs) throws SQLException {
    List<PromotionDecision> earlier = storedAnywhere("decision", PromotionDecision.class);
    if (earlier.size() > 1) {
      throw new ProblemException(
          "parts of this site have been promoted apart from each other",
          "",
          "Name the one that you mean with --replica.");
    }
    if (earlier.isEmpty()) {
      ReplacedHeadCheck.tellOthers(reachable, tried);
      FormerStates former = new FormerStates(reachable);
      if (former.areNeeded()) {
        former.restore();
      }
    }
    PromotionDecision decision =
        earlier.isEmpty() ? reachable.decide(inputs, choiceFor(inputs)) : earlier.get(0);
    for (SiteServer server : reachable.servers()) {
      if (server.stored("decision", PromotionDecision.class).isEmpty()) {
        server.record(decision);
      }
    }
    return decision;
  }

  /** Runs a phase on the copies in parallel. */
  private void run(ConversionPhase phase, Map<SiteServer, StepRunner> runners) throws Exception {
    boolean announced = false;
    List<Task> tasks = new ArrayList<>();
    for (SiteServer server : runners.keySet()) {
      StepRunner runner = runners.get(server);
      boolean untried = runner.hasUntried(phase);
      if (untried && !announced) {
        announced = true;
        listener.say(phase.activity());
      }
      tasks.add(
          () -> {
            if (untried && phase == ConversionPhase.CONVERT) {
              server.awaitOrEndReaders();
            }
            runner.run(phase, untried && phase.isUrgent());
          });
    }
    scope.runAll("promote", tasks.size(), tasks);
  }

  private <T> List<T> storedAnywhere(String column, Class<T> type) throws SQLException {
    List<T> found = new ArrayList<>();
    for (SiteServer server : reachable.servers()) {
      server.stored(column, type).filter(value -> !found.contains(value)).ifPresent(found::add);
    }
    return found;
  }
}
