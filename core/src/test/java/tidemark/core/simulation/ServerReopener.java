package tidemark.core.simulation;

import java.util.Optional;
import tidemark.core.log.Lsn;

/**
 * In an apply node: vouches for a site's single server while there is no gate, in the statements of
 * the product's class of this name. That class decides in SQL, so this is only a model of it.
 */
final class ServerReopener {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int POLL_MILLIS = 20;
  private static final int PING_MILLIS = 200;

  /** A row of the unlogged table {@code tidemark_data.site_node}. */
  record Row(long session, boolean allowsPublishing, Optional<Lsn> published) {}

  private final ApplyNode node;
  private final CopyServer server;
  private Optional<Lsn> remembered = Optional.empty();
  private Connection connection;
  private boolean allowing;
  private long queriedAt;

  ServerReopener(ApplyNode node, CopyServer server) {
    this.node = node;
    this.server = server;
  }

  void start() {
    connection =
        new Connection(node, server, TIMEOUT_MILLIS, () -> node.after(PING_MILLIS, this::start));
    long session = node.world.nextId();
    allowing = false;
    queriedAt = -PING_MILLIS;
    connection.execute(
        () -> server.siteNodes.put(node.host, new Row(session, false, Optional.empty())),
        () -> poll(session));
  }

  private void poll(long session) {
    boolean linked = node.hasGate();
    Runnable again = () -> connection.after(POLL_MILLIS, () -> poll(session));
    if (linked == allowing && node.world.now() - queriedAt < PING_MILLIS) {
      again.run();
      return;
    }
    queriedAt = node.world.now();
    allowing = linked;
    if (linked) {
      remembered =
          node.cluster.sabotage() == Sabotage.OLD_MEMORY_VOUCHES ? remembered : Optional.empty();
      connection.execute(
          () ->
              Server.require(
                  update(new Row(session, true, Optional.empty())),
                  "another session has taken this node's row"),
          again);
    } else if (remembered.isEmpty()) {
      connection.execute(
          () -> update(new Row(session, false, server.siteNodes.get(node.host).published())),
          () -> {});
      connection.call(
          this::readIfServing,
          seen -> {
            remembered = seen;
            again.run();
          });
    } else {
      Lsn seen = remembered.get();
      connection.execute(() -> vouch(session, seen), again);
    }
  }

  private Optional<Lsn> readIfServing() {
    return Optional.of(server.consistent().lsn())
        .filter(it -> server.isBuilt() && server.isMarkedCurrent());
  }

  private void vouch(long session, Lsn seen) {
    Row own = server.siteNodes.get(node.host);
    if (server.isMarkedCurrent()) {
      return;
    } else if (own.published().isEmpty()) {
      update(new Row(session, own.allowsPublishing(), Optional.of(seen)));
    }
    Lsn published = Lsn.ZERO;
    for (Host each : node.cluster.applyHostsOf(server.site)) {
      Optional<Lsn> one = Optional.ofNullable(server.siteNodes.get(each)).flatMap(Row::published);
      published = published.max(one.orElse(Lsn.MAX));
    }
    Lsn lsn = server.consistent().lsn();
    if (server.isBuilt() && lsn.equals(published) && lsn.covers(server.floor())) {
      node.world.reach(Rare.SERVER_REOPENED_WITHOUT_GATE);
      node.world.trace(() -> node.host + " reopens " + server);
      server.markCurrent();
    }
  }

  /** Only the session that has claimed the row can change it. */
  private boolean update(Row next) {
    boolean own = server.siteNodes.get(node.host).session() == next.session();
    if (own) {
      server.siteNodes.put(node.host, next);
    }
    return own;
  }
}
