package tidemark.core.controller;

import java.util.List;

/**
 * Finds out whether what this gate knows was up to date at some moment. A gate that is cut off, or
 * was frozen, does not know that it has been replaced, and its capture may have been replaced too.
 *
 * <p>Whoever needs to know takes a ticket at that moment. A check counts for every ticket that was
 * taken before it was requested.
 */
final class LeadershipChecks {
  private final WatermarkTracker watermarks;
  private final Check leadership = new Check();
  private final Check captures = new Check();
  private long lastTicket;
  private List<Long> captureEpochs = List.of();
  private long leaderAtNanos;

  /**
   * Always {@code answered <= requested <= lastTicket}; a request is under way while the first two
   * differ.
   */
  private static final class Check {
    long requested;
    long answered;
  }

  LeadershipChecks(WatermarkTracker watermarks, long predecessorsLeaderAtNanos) {
    this.watermarks = watermarks;
    leaderAtNanos = predecessorsLeaderAtNanos;
  }

  long takeTicket() {
    return ++lastTicket;
  }

  long lastTicket() {
    return lastTicket;
  }

  /** Whether no later term had begun when the ticket was taken. */
  boolean isConfirmed(long ticket) {
    return leadership.answered >= ticket || captures.answered >= ticket;
  }

  /**
   * Whether the gate, or else the captures' floor, now covers all that any site had published when
   * the ticket was taken.
   */
  boolean isGateCurrent(long ticket) {
    return captures.answered >= ticket && watermarks.hasHeardFrom(captureEpochs);
  }

  /** See {@link Event.Tick#leaderAtNanos}. */
  long leaderAtNanos() {
    return leaderAtNanos;
  }

  void wasLeaderAt(long nanos) {
    leaderAtNanos = nanos - leaderAtNanos > 0 ? nanos : leaderAtNanos;
  }

  void confirmed(long request) {
    leadership.answered = Math.max(leadership.answered, request);
  }

  void captureEpochsRead(long request, List<Long> epochs) {
    if (request > captures.answered) {
      captures.answered = request;
      captureEpochs = epochs;
    }
  }

  /** The two are separate because the first needs neither ZooKeeper nor capture. */
  void requestWhatIsWanted(Step step) {
    if (isDue(leadership)) {
      leadership.requested = lastTicket;
      step.add(new Action.ConfirmLeadership(lastTicket));
    }
    if (isDue(captures)) {
      captures.requested = lastTicket;
      step.add(new Action.ReadCaptureEpochs(lastTicket));
    }
  }

  private boolean isDue(Check check) {
    return check.answered == check.requested && check.requested < lastTicket;
  }
}
