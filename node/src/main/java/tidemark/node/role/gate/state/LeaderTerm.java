package tidemark.node.role.gate.state;

import java.time.Duration;
import tidemark.node.base.config.Config;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.LedgerClient;

/** What the publishers and other tasks work with during one term as the gate's leader. */
public record LeaderTerm(
    Config config,
    ZooKeeperSession coordinator,
    LedgerClient ledgers,
    Leadership leadership,
    ControllerState controller) {
  /**
   * How many report intervals a new gate needs to reach all copies, before it has time for anything
   * else.
   */
  private static final int FIRST_ROUNDS = 100;

  /** A gate that has only just taken over is busy compiling, and can spare little for each. */
  private static final int ROUNDS_A_CHORE = 3;

  /**
   * How long the background task with this number waits at the start of a term. Those of many
   * copies then begin one by one, and after the work that readers are waiting for.
   */
  public Duration inTurn(int chore) {
    return config.reportInterval().multipliedBy(FIRST_ROUNDS + (long) ROUNDS_A_CHORE * chore);
  }
}
