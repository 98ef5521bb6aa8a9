package tidemark.node.io.source.physical;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import tidemark.core.handover.HandoverPolicy;
import tidemark.core.handover.StreamSplice;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.core.source.WalEvent;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.DecoderSwitch.LogicalStream;
import tidemark.node.io.source.SlotAccess;
import tidemark.node.io.source.Source;

/**
 * One stream of messages, from the walsender and the physical decoder in turns. Capture notices a
 * handover only as the rollback of the large transactions that are open, which are then sent again.
 *
 * <p>A lost connection is not a handover. It fails this stream like any other, so that the next one
 * begins by checking that the source is still the same.
 */
final class SwitchingStream implements Source.Stream {
  /** Capture confirms its position only when a message arrives. */
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofMillis(200);

  private final PhysicalDecoding decoding;
  private final SlotAccess access;
  private final StreamSplice splice;
  private final Queue<byte[]> rollbacks = new ArrayDeque<>();
  private final RenewableConnectionScope walsenderScope;
  private final RenewableConnectionScope physicalScope;

  /** Closed while the physical decoder is at work, but still checks signatures. */
  private Source.Stream walsender;

  private Optional<PhysicalReader> reader = Optional.empty();

  /** Present exactly while the physical decoder is at work. */
  private Optional<SlotAdvancer> advancer = Optional.empty();

  private Lsn released = Lsn.ZERO;

  SwitchingStream(Scope scope, PhysicalDecoding decoding, SlotAccess access, LogicalStream first) {
    this.decoding = decoding;
    this.access = access;
    splice = new StreamSplice(first.from());
    walsenderScope = scope.own(new RenewableConnectionScope(first.scope()));
    physicalScope = scope.own(new RenewableConnectionScope(new Scope()));
    walsender = first.stream();
    prepareReader();
  }

  @Override
  public byte[] next() throws IOException, SQLException {
    while (rollbacks.isEmpty()) {
      byte[] message = advancer.isPresent() ? nextPhysical(advancer.get()) : nextLogical();
      if (message != null) {
        return message;
      }
    }
    return rollbacks.remove();
  }

  /** Returns null after a handover or a repeated message. */
  private byte[] nextLogical() throws IOException, SQLException {
    if (reader.isPresent() && splice.canCut()) {
      PhysicalReader candidate = reader.get();
      candidate.walsenderReached(splice.delivered());
      Optional<PhysicalFailure> failure = candidate.failure();
      Optional<HandoverPolicy.Candidate> progress = candidate.progress();
      if (failure.isPresent()) {
        decoding.gaveUp(failure.get().reason(), candidate.readUpTo(), splice.delivered());
        prepareReader();
      } else if (progress.isPresent() && decoding.takeOver(splice, progress.get())) {
        switchToPhysical(candidate);
        return null;
      }
    }
    return splice.pass(walsender.next());
  }

  /** Returns null after a handover or a repeated message. */
  private byte[] nextPhysical(SlotAdvancer slot) throws IOException, SQLException {
    if (splice.canCut() && slot.mustStopDecoding()) {
      switchToWalsender(slot.awaitFailure());
      return null;
    }
    PhysicalReader physical = reader.orElseThrow();
    byte[] message = physical.next(KEEPALIVE_INTERVAL);
    if (message != null) {
      slot.audit().beforeMessage(splice);
      byte[] passed = splice.pass(message);
      slot.audit().add(passed);
      return passed;
    } else if (physical.isExhausted()) {
      switchToWalsender(physical.failure().orElseThrow());
      return null;
    }
    slot.audit().beforeMessage(splice);
    return PgOutput.keepalive(splice.delivered());
  }

  private void switchToPhysical(PhysicalReader physical) {
    physical.tookOver();
    rollbacks.addAll(splice.cut());
    walsenderScope.renew();
    SlotAdvancer slot = new SlotAdvancer(access, decoding, physical, released);
    Scope scope = physicalScope.current();
    scope.spawn("advancing the slot", () -> slot.run(scope));
    advancer = Optional.of(slot);
  }

  private void switchToWalsender(PhysicalFailure failure) throws IOException, SQLException {
    decoding.gaveUp(failure.reason(), reader.orElseThrow().readUpTo(), splice.delivered());
    if (failure.lostConnection().isPresent()) {
      throw failure.lostConnection().get();
    } else if (!splice.canCut()) {
      throw new Source.StartAgain("the physical decoder stopped inside a transaction");
    }
    physicalScope.renew();
    advancer = Optional.empty();
    rollbacks.addAll(splice.cut());
    walsender = access.logicalStream(walsenderScope.renew(), splice.delivered());
    prepareReader();
  }

  private void prepareReader() {
    Scope scope = physicalScope.renew();
    reader =
        decoding
            .walsenderStarted()
            .map(next -> PhysicalReader.start(scope, access, walsender, splice.delivered(), next));
  }

  @Override
  public boolean admits(WalEvent event) throws SQLException {
    return walsender.admits(event);
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    released = released.max(lsn);
    if (advancer.isPresent()) {
      advancer.get().release(released);
    } else {
      walsender.release(lsn);
    }
  }
}
