package tidemark.core.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.gate.RecoveryPolicy;

/** One call of {@link Controller#handle}: its time, and the actions that it will return. */
final class Step {
  private final long nowNanos;
  private final List<Action> actions = new ArrayList<>();
  private boolean applyLimitsChanged;
  private boolean retentionChanged;
  private Optional<RecoveryPolicy> policy = Optional.empty();

  Step(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  long now() {
    return nowNanos;
  }

  /** The nanoseconds that have passed since then. */
  long since(long nanos) {
    return nowNanos - nanos;
  }

  void add(Action action) {
    actions.add(action);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The core depends on nothing but the JDK.
  void log(String format, Object... values) {
    add(new Action.Log(String.format(format, values)));
  }

  void applyLimitsChanged() {
    if (!applyLimitsChanged) {
      applyLimitsChanged = true;
      add(new Action.SendApplyLimits());
    }
  }

  void retentionChanged() {
    if (!retentionChanged) {
      retentionChanged = true;
      add(new Action.SendRetention());
    }
  }

  /** Computed once for all copies that a tick reviews, since it costs a look at every copy. */
  RecoveryPolicy recoveryPolicy(ClusterState cluster) {
    if (policy.isEmpty()) {
      policy = Optional.of(cluster.recoveryPolicy(nowNanos));
    }
    return policy.get();
  }

  /** The {@link #recoveryPolicy} is out of date. */
  void copiesChanged() {
    policy = Optional.empty();
  }

  List<Action> actions() {
    return actions;
  }
}
