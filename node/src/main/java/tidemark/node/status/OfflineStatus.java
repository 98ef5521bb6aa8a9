package tidemark.node.status;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.WalPositionProbe;

/** The status when no gate answers: what the replica and the source themselves can tell. */
final class OfflineStatus {
  /** Short, because the caller may be a probe or a scrape with a short timeout of its own. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Config config;
  private final Queue<StatusTable.LastKnown> lastKnownBySite = new ConcurrentLinkedQueue<>();
  private volatile Optional<WalPositionProbe.Reading> reading = Optional.empty();
  private volatile Optional<String> sourceProblem = Optional.of("the source does not answer");

  private OfflineStatus(Config config) {
    this.config = config;
  }

  static Status of(Config config) throws InterruptedException {
    OfflineStatus word = new OfflineStatus(config);
    word.ask();
    return word.status();
  }

  /** Queries all servers at once, and does not wait for a hanging connection to time out. */
  private void ask() throws InterruptedException {
    List<DatabaseUri> servers = config.sites().get(0).readerEndpoints();
    List<Runnable> questions = new ArrayList<>();
    servers.forEach(server -> questions.add(() -> askReplica(server)));
    questions.add(this::askSource);
    CountDownLatch answered = new CountDownLatch(questions.size());
    for (Runnable question : questions) {
      Thread thread =
          new Thread(
              () -> {
                question.run();
                answered.countDown();
              });
      thread.setDaemon(true);
      thread.start();
    }
    boolean unused = answered.await(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void askReplica(DatabaseUri server) {
    try (Scope scope = new Scope()) {
      lastKnownBySite.add(StatusTable.lastKnown(scope, server));
    } catch (SQLException e) {
      // The reason says so, if no other server answers.
    }
  }

  private void askSource() {
    try (Scope scope = new Scope()) {
      reading = Optional.of(Source.of(config).positionProbe(scope, "").read());
      sourceProblem = Optional.empty();
    } catch (IOException | SQLException e) {
      sourceProblem = Optional.of(Retry.reason(e));
    }
  }

  private Status status() {
    Status.Source source = Status.Source.of(reading, Optional.empty(), sourceProblem);
    if (lastKnownBySite.stream().anyMatch(StatusTable.LastKnown::promoted)) {
      Status.Wait wait = Status.Wait.of(Status.Cause.PROMOTED, "the replica has been promoted");
      return Status.withoutGate(null, null, wait, null, source);
    }
    Optional<StatusTable.LastKnown> latest =
        lastKnownBySite.stream()
            .max(Comparator.comparing(lastKnown -> lastKnown.stored().orElse(Lsn.ZERO)));
    Optional<Lsn> stored = latest.flatMap(StatusTable.LastKnown::stored);
    // A server that refuses readers may have come back with an old disk.
    Optional<Lsn> proven = stored.filter(unused -> latest.orElseThrow().readable());
    String unproven =
        stored
            .filter(unused -> proven.isEmpty())
            .map(
                lsn ->
                    "; the replica holds %s, but cannot prove that nothing later was published"
                        .formatted(lsn))
            .orElse("");
    return Status.withoutGate(
        proven.map(Lsn::toString).orElse(null),
        latest.flatMap(StatusTable.LastKnown::lagMs).orElse(null),
        Status.Wait.of(Status.Cause.DOWN, reason() + unproven),
        latest.flatMap(StatusTable.LastKnown::closed).orElse(null),
        source);
  }

  private String reason() {
    if (lastKnownBySite.stream().anyMatch(StatusTable.LastKnown::reporting)) {
      return "Tidemark reports to the replica, but no gate answers from here";
    } else if (lastKnownBySite.isEmpty()) {
      return "Tidemark is not running, or cannot be reached, and the replica does not answer";
    } else if (lastKnownBySite.stream().anyMatch(StatusTable.LastKnown::connected)) {
      return "Tidemark hangs or is cut off: it neither answers nor reports to the replica";
    }
    return config.isAlone() ? "Tidemark is not running" : "no gate is running";
  }
}
