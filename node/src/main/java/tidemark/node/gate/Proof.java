package tidemark.node.gate;

import java.util.Optional;
import tidemark.core.log.Moment;
import tidemark.node.cluster.Leadership;
import tidemark.node.config.Member;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/** Rule 7: finds a gate that a server must reach before it may answer, from this moment on. */
final class Proof {
  private final Intake intake;
  private volatile long latestAttempt = Long.MAX_VALUE;

  /** ZooKeeper is asked on a thread of its own, so that publishing never waits for it. */
  Proof(Scope scope, Intake intake, Leadership leadership) {
    this.intake = intake;
    scope.keep(
        new Retry("confirming the gate"),
        unused -> latestAttempt = leadership.latestEpoch(Member.Role.CAPTURE));
  }

  Optional<Moment> gate() {
    return intake.gateAsOf(latestAttempt);
  }
}
