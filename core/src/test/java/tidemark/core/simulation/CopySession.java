package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tidemark.core.controller.CatalogVersion;
import tidemark.core.controller.CopyAction;
import tidemark.core.controller.CopyEvent;
import tidemark.core.controller.ShardViews;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;

/** The gate's session with one copy, as {@code PublishSession}, and its collector of old rows. */
final class CopySession {
  private static final int TIMEOUT_MILLIS = 3000;
  private static final int PERMISSION_POLLS = 50;

  private final GateNode gate;
  private final CopyServer copy;
  private final String name;
  private Connection connection;

  /** The latest catalog that has been reported on this connection. */
  private long catalogNumber;

  private int failures;

  CopySession(GateNode gate, CopyServer copy) {
    this.gate = gate;
    this.copy = copy;
    name = copy.host.name();
  }

  void carryOut(CopyAction action) {
    if (action instanceof CopyAction.Connect) {
      gate.after(Math.min(500, 20 * failures * failures), this::connect);
    } else if (action instanceof CopyAction.Publish step) {
      copy.proposed(copy.site.hasRealTables() ? Lsn.ZERO : step.proposal().to().lsn());
      call(() -> publish(step));
    } else if (action instanceof CopyAction.Reveal step) {
      call(
          () ->
              copy.site.hasRealTables()
                  ? withCatalogs(new CopyEvent.Revealed(name, copy.observe(gate.term().number())))
                  : List.of(
                      new CopyEvent.Revealed(name, copy.reveal(step.lsn(), gate.term().number()))));
    } else if (action instanceof CopyAction.Fence step) {
      call(() -> List.of(new CopyEvent.Fenced(name, copy.fence(step.epoch()), name)));
    } else if (action instanceof CopyAction.MarkCurrent step) {
      markCurrent(step, PERMISSION_POLLS);
    } else if (action instanceof CopyAction.Ping) {
      call(() -> List.of(new CopyEvent.Pinged(name)));
    } else if (action instanceof CopyAction.Disconnect) {
      connection.kill();
      gate.post(new CopyEvent.Disconnected(name));
    } else {
      throw new IllegalStateException("the simulation cannot carry out " + action);
    }
  }

  private void markCurrent(CopyAction.MarkCurrent step, int pollsLeft) {
    connection.call(
        () -> {
          Server.require(pollsLeft > 0, "no apply node of the site allows publishing");
          copy.raiseUnwaited(step.unwaited());
          if (copy.mayPublish()) {
            copy.markCurrent();
          }
          return copy.mayPublish();
        },
        marked -> {
          if (marked) {
            gate.post(new CopyEvent.MarkedCurrent(name));
          } else {
            connection.after(20, () -> markCurrent(step, pollsLeft - 1));
          }
        });
  }

  private void connect() {
    failures++;
    catalogNumber = -1;

    connection =
        new Connection(
                gate,
                copy,
                TIMEOUT_MILLIS,
                () -> gate.post(new CopyEvent.Failed(name, "no answer")))
            .endedBy(copy::sessions);
    call(
        () -> {
          copy.joinIfDue();
          if (!copy.isAttached()) {
            return List.of(
                new CopyEvent.FoundEmpty(name, "it is empty", copy.wasEmptiedWithAllShards()));
          }
          TimedLsn consistent = copy.publish(PublishProposal.NONE, gate.term().number());
          return withCatalogs(
              new CopyEvent.Connected(
                  name,
                  consistent,
                  copy.cursors(),
                  copy.floor(),
                  copy.rebuiltAt(),
                  copy.isMarkedCurrent(),
                  copy.unwaited(),
                  copy.storedFence()));
        });
  }

  private List<CopyEvent> publish(CopyAction.Publish step) {
    boolean reveal =
        step.reveal()
            && (copy.stage().catalogAt(step.proposal().to().lsn()).number() == catalogNumber
                || gate.cluster.sabotage() == Sabotage.REVEALS_ANY_CATALOG);
    TimedLsn consistent =
        copy.site.hasRealTables()
            ? copy.observe(gate.term().number())
            : copy.publish(step.proposal(), gate.term().number(), reveal);
    return withCatalogs(
        new CopyEvent.Published(
            name,
            consistent,
            step.withCursors() ? Optional.of(copy.cursors()) : Optional.empty(),
            copy.consistent()));
  }

  /**
   * As {@code PublishSession.published}: the catalogs that go with the consistent LSN come first.
   */
  private List<CopyEvent> withCatalogs(CopyEvent answer) {
    List<CopyEvent> events = new ArrayList<>();
    TimedLsn consistent = copy.durable();
    CatalogVersion latest = copy.stage().catalogAt(consistent.lsn());
    if (latest.number() != catalogNumber) {

      boolean waits = copy.site.waitsForClosedTables();
      Lsn shown = waits ? latest.catalog().lastWhole(consistent).lsn() : consistent.lsn();
      if (!shown.equals(consistent.lsn())) {
        events.add(new CopyEvent.CatalogRead(name, copy.stage().catalogAt(shown)));
      }
      if (waits && !copy.site.heads.isEmpty() && latest.since().bits() > 0) {
        Lsn before = new Lsn(latest.since().bits() - 1);
        events.add(new CopyEvent.CatalogRead(name, copy.stage().catalogAt(before)));
      }
      events.add(new CopyEvent.CatalogRead(name, latest));
      if (!copy.site.heads.isEmpty()) {
        String views = copy.stage().catalogAt(shown.max(copy.floor())).viewsFingerprint();
        events.add(new CopyEvent.ViewsRead(name, new ShardViews("marker of " + views, views)));
      }
    }
    events.add(answer);
    return events;
  }

  private void call(Supplier<List<CopyEvent>> statement) {
    connection.call(statement, events -> events.forEach(this::post));
  }

  private void post(CopyEvent event) {
    if (event instanceof CopyEvent.CatalogRead read) {
      catalogNumber = read.catalog().number();
    } else if (event instanceof CopyEvent.FoundEmpty) {
      connection.kill();
    } else if (event instanceof CopyEvent.Connected) {
      failures = 0;
      Connection collector = new Connection(connection, copy, Integer.MAX_VALUE, () -> {});
      collector.every(gate.world.oneOf(20, 300), () -> collect(collector));
    }
    gate.post(event);
  }

  private void collect(Connection collector) {
    if (collector.isIdle()) {
      Lsn versions = gate.controller.rowVersionHorizon(copy.site.name);
      Lsn handovers = gate.controller.movedRowHorizon(copy.site.name, gate.nanos());
      collector.execute(() -> copy.collect(versions, handovers), () -> {});
    }
  }
}
