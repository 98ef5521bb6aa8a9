package tidemark.core.replan;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;
import tidemark.core.routing.RoutingPlan;

/** Tells a site that is short of channels for some tables from one that is short of everything. */
public final class LimitingGroup {
  /** A group keeps up if it has less than this share of the slowest one's backlog. */
  private static final double KEEPING_UP = 0.1;

  private LimitingGroup() {}

  /**
   * Whether the slowest channel's {@linkplain RoutingPlan#groupOf group} is behind while at least
   * half of the groups keep up. A new plan could then give its tables their channels too.
   *
   * @param backlogBytes for each channel, how much WAL lies between its resolved LSN and the gate
   */
  public static boolean exists(RoutingPlan plan, IntToLongFunction backlogBytes) {
    Map<Integer, Long> byGroup = new HashMap<>();
    for (int channel = 0; channel < plan.channels(); channel++) {
      byGroup.merge(plan.groupOf(channel), backlogBytes.applyAsLong(channel), Math::max);
    }
    long worst = Collections.max(byGroup.values());
    long keepingUp = byGroup.values().stream().filter(bytes -> bytes < KEEPING_UP * worst).count();
    return worst > 0 && 2 * keepingUp >= byGroup.size();
  }
}
