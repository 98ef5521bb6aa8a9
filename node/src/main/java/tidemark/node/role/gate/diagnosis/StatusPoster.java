package tidemark.node.role.gate.diagnosis;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Scope;
import tidemark.node.status.Status;
import tidemark.node.status.StatusTable;

/**
 * Posts the status to one server of a site, for the SQL views there. In between it answers the
 * readers who wait for word that the source is still the one that is followed.
 */
public final class StatusPoster {
  private static final long POST_NANOS = Duration.ofSeconds(1).toNanos();

  /** The channels are posted as often as this allows: each time for 40, rarely for 1,000. */
  private static final int CHANNEL_BYTES_A_POST = 16 << 10;

  /**
   * What is posted.
   *
   * @param queues their id, or 0 while there are none
   * @param unanswered whether the site is open, and yet its readers get no answers
   */
  public record StatusUpdate(long queues, Status status, boolean unanswered) {}

  /** Gives no news while another gate may have taken over. */
  @FunctionalInterface
  public interface StatusSupplier {
    Optional<StatusUpdate> ask(int site, boolean withChannels) throws InterruptedException;
  }

  private final StatusSupplier supplier;
  private final SourceVouching source;
  private final int number;
  private int postsUntilChannels;
  private Optional<Integer> awaitedChannel = Optional.empty();

  private StatusPoster(StatusSupplier supplier, SourceVouching source, int number) {
    this.source = source;
    this.supplier = supplier;
    this.number = number;
  }

  public static void startAll(
      Scope term, Config config, StatusSupplier supplier, SourceVouching source) {
    for (int number = 0; number < config.sites().size(); number++) {
      Site site = config.sites().get(number);
      for (DatabaseUri server : site.readerEndpoints()) {
        StatusPoster poster = new StatusPoster(supplier, source, number);
        term.spawnQuietlyWithRetry(
            "posting the status",
            scope -> poster.keepPosting(new StatusTable(scope, site, server)));
      }
    }
  }

  private void keepPosting(StatusTable board) throws SQLException, InterruptedException {
    for (postsUntilChannels = 0; ; ) {
      post(board);
      answerWaitsUntil(board, System.nanoTime() + POST_NANOS);
    }
  }

  private void answerWaitsUntil(StatusTable board, long deadlineNanos)
      throws SQLException, InterruptedException {
    while (deadlineNanos - System.nanoTime() > 0) {
      Optional<StatusTable.Waits> waits = board.awaitWaits(deadlineNanos);
      if (waits.isPresent() && source.vouchesFor(waits.get().published(), deadlineNanos)) {
        board.confirm(waits.get());
      }
    }
  }

  private void post(StatusTable board) throws SQLException, InterruptedException {
    boolean withChannels = postsUntilChannels-- <= 0;
    Optional<String> last = board.lastPost();
    Optional<StatusUpdate> news =
        last.isEmpty() ? Optional.empty() : supplier.ask(number, withChannels);
    if (news.isEmpty()) {
      return;
    }
    Status status = news.get().status();
    Optional<String> channels =
        withChannels ? Optional.of(Json.write(status.channels())) : Optional.empty();
    channels.ifPresent(json -> postsUntilChannels = json.length() / CHANNEL_BYTES_A_POST);
    boolean whole =
        board.post(
            last.get(),
            news.get().queues(),
            Json.write(status.withoutChannels()),
            channels,
            news.get().unanswered());
    Optional<Integer> nowAwaited =
        Optional.ofNullable(status.waitingFor())
            .filter(wait -> !wait.moving())
            .map(Status.Wait::channel);
    if (!whole || (!withChannels && !nowAwaited.equals(awaitedChannel))) {
      postsUntilChannels = 0;
    }
    awaitedChannel = nowAwaited;
  }
}
