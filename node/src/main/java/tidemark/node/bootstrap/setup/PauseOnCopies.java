package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidemark.core.ProblemException;
import tidemark.core.capture.EarlyClosures;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * The copies' record of a pause that the source could not note. It lets that pause outlast the data
 * directory. All copies are asked at once, and one that does not answer in time is left out.
 *
 * @param replicator the id in its {@link Setup}
 */
public record PauseOnCopies(Config config, String replicator) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private interface Question<T> {
    Optional<T> ask(Session copy) throws SQLException;
  }

  /** {@code paused} is zero for none. */
  private record Found(Lsn paused, Lsn published) {}

  /** {@code isComplete} if every copy has answered. */
  public record Reading(Optional<Lsn> pause, boolean isComplete) {}

  /** Returns how many copies have it now. */
  public int store(Lsn pause) throws InterruptedException {
    return askAll(
            copy ->
                copy.first(
                    "UPDATE tidemark_data.pause SET lsn = ? FROM tidemark_data.setup WHERE id = ? RETURNING true",
                    row -> true,
                    pause.bits(),
                    replicator))
        .size();
  }

  public void erase() throws InterruptedException {
    askAll(
        copy ->
            copy.first(
                "UPDATE tidemark_data.pause SET lsn = 0 FROM tidemark_data.setup WHERE id = ? AND lsn <> 0 RETURNING true",
                row -> true,
                replicator));
  }

  /** A copy may have missed the end of a pause. So one that any copy has passed does not count. */
  public Reading read() throws InterruptedException {
    List<Found> all =
        askAll(
            copy ->
                copy.first(
                    "SELECT p.lsn, c.lsn FROM tidemark_data.pause p, tidemark.consistent c, tidemark_data.setup WHERE id = ?",
                    row -> new Found(new Lsn(row.getLong(1)), new Lsn(row.getLong(2))),
                    replicator));
    Lsn published = all.stream().map(Found::published).reduce(Lsn.ZERO, Lsn::max);
    Optional<Lsn> pause =
        all.stream()
            .map(Found::paused)
            .reduce(Lsn::max)
            .filter(it -> !it.equals(Lsn.ZERO) && it.covers(EarlyClosures.resumable(published)));
    return new Reading(pause, all.size() == config.copies().size());
  }

  private <T> List<T> askAll(Question<T> question) throws InterruptedException {
    Queue<T> answers = new ConcurrentLinkedQueue<>();
    CountDownLatch answered = new CountDownLatch(config.copies().size());
    try (Scope scope = new Scope()) {
      for (Copy copy : config.copies()) {
        scope.spawn(
            "pause",
            () -> {
              try {
                Session session = Database.replica(copy.uri()).open(scope, "check");
                if (session.hasRelation("tidemark_data.pause")) {
                  session.execute("SET synchronous_commit = local");
                  question.ask(session).ifPresent(answers::add);
                }
              } catch (SQLException | ProblemException e) {
                // The gate reports a copy that is away.
              } finally {
                answered.countDown();
              }
            });
      }
      boolean unused = answered.await(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
    return new ArrayList<>(answers);
  }
}
