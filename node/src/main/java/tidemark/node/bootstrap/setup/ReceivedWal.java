package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.replica.ReceivedWalExtent;
import tidemark.node.io.source.WalFingerprint;

/** What all copies together know of the source's WAL, for the check that it was not restored. */
public final class ReceivedWal {
  private ReceivedWal() {}

  public static WalFingerprint.Copies unknown(Setup setup) {
    return combine(setup, List.of());
  }

  public static WalFingerprint.Copies ask(Scope parent, Config config, Setup setup)
      throws Exception {
    Queue<ReceivedWalExtent> extents = new ConcurrentLinkedQueue<>();
    try (Scope scope = parent.own(new Scope())) {
      List<Task> questions =
          config.copies().stream()
              .<Task>map(copy -> () -> extent(scope, copy, setup).ifPresent(extents::add))
              .toList();
      scope.runAll("extent", questions.size(), questions);
    }
    return combine(setup, extents);
  }

  private static Optional<ReceivedWalExtent> extent(Scope scope, Copy copy, Setup setup) {
    try {
      return ReceivedWalExtent.read(Database.replica(copy.uri()).open(scope, "check"), setup.id());
    } catch (SQLException e) {
      return Optional.empty(); // Capture may go on filling the queues while a copy is unreachable.
    }
  }

  private static WalFingerprint.Copies combine(Setup setup, Collection<ReceivedWalExtent> extents) {
    return new WalFingerprint.Copies(
        setup.plans().get(0).since(),
        extents.stream().map(ReceivedWalExtent::lastCommit).reduce(TimedLsn.ZERO, TimedLsn::max),
        extents.stream().map(ReceivedWalExtent::furthest).reduce(Lsn.ZERO, Lsn::max),
        extents.stream().map(ReceivedWalExtent::loaded).reduce(Lsn.ZERO, Lsn::max),
        new TimedLsn(
            extents.stream().map(each -> each.resolved().lsn()).reduce(Lsn.ZERO, Lsn::max),
            extents.stream().mapToLong(each -> each.resolved().micros()).max().orElse(0)),
        extents.stream().map(ReceivedWalExtent::unnoted).toList());
  }
}
