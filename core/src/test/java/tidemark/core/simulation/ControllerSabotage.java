package tidemark.core.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.controller.Action;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.CopyAction;
import tidemark.core.controller.CopyEvent;
import tidemark.core.controller.Event;
import tidemark.core.controller.HeadAction;
import tidemark.core.controller.HeadEvent;
import tidemark.core.controller.RebuildAction;
import tidemark.core.log.TimedLsn;

/** Plants bugs in the production controller, by changing what goes into it or comes out of it. */
final class ControllerSabotage {
  private final GateNode gate;
  private final Sabotage sabotage;
  private final Map<String, TimedLsn> gateAtActivation = new HashMap<>();
  private TimedLsn publishedOnHead = TimedLsn.ZERO;

  ControllerSabotage(GateNode gate) {
    this.gate = gate;
    sabotage = gate.cluster.sabotage();
  }

  Event distort(Event event) {
    if (event instanceof HeadEvent.Activated activated) {
      gateAtActivation.put(activated.site(), gate.controller.gate());
    } else if (event instanceof HeadEvent.Published published && published.site().equals("site0")) {
      publishedOnHead = published.consistent();
    } else if (sabotage == Sabotage.LEASE_COUNTED_FROM_NOW && event instanceof Event.Tick) {
      return new Event.Tick(gate.nanos());
    } else if (sabotage == Sabotage.CURSORS_NEVER_READ
        && event instanceof CopyEvent.Published published) {
      return new CopyEvent.Published(
          published.copy(), published.consistent(), Optional.empty(), published.shown());
    } else if (sabotage == Sabotage.TRIMS_FOR_THE_FIRST_COPY_ONLY
        && event instanceof CopyEvent.Published published) {
      CopyServer copy = gate.cluster.copy(published.copy());
      CopyServer first = copy.site.copiesOf(copy.shard.number()).get(0);
      return new CopyEvent.Published(
          published.copy(),
          published.consistent(),
          published.cursors().map(own -> first.isBuilt() ? first.cursors() : own),
          published.shown());
    }
    return event;
  }

  List<AssignmentLimit> distort(List<AssignmentLimit> limits) {
    return sabotage == Sabotage.NONE ? limits : limits.stream().map(this::distort).toList();
  }

  private AssignmentLimit distort(AssignmentLimit right) {
    TimedLsn position = right.gate();
    TimedLsn limit = right.limit();
    Site site = gate.cluster.copy(right.assignment().copy()).site;
    if (sabotage == Sabotage.NO_GATE) {
      position = right.ends().get(0).tail().watermark();
    } else if (sabotage == Sabotage.NO_SKEW_LIMIT && !limit.equals(TimedLsn.ZERO)) {
      limit = TimedLsn.MAX;
    } else if (sabotage == Sabotage.SKEW_COUNTED_FROM_THE_SITE && site.number == 0) {
      limit = limit.max(gate.cluster.scenario().skew().limit(publishedOnHead));
    }
    return new AssignmentLimit(
        right.assignment(),
        position,
        limit,
        right.base(),
        right.ends(),
        right.passesClosedTables());
  }

  /** Returns whether the action is not to be carried out. */
  boolean swallows(Action action) {
    if (sabotage == Sabotage.FENCE_NOT_AWAITED && action instanceof CopyAction.Fence fence) {
      CopyServer copy = gate.cluster.copy(fence.copy());
      gate.post(new CopyEvent.Fenced(fence.copy(), fence.epoch(), fence.copy()));
      gate.world.after(gate.world.between(1, 500), () -> copy.fence(fence.epoch()));
      return true;
    }
    if (sabotage == Sabotage.REOPENS_ONLY_AT_THE_GATE
        && action instanceof HeadAction.Serve serve
        && serve.site().equals("site0")
        && !publishedOnHead.covers(gateAtActivation.getOrDefault("site0", TimedLsn.ZERO))) {
      gate.post(new HeadEvent.Done(serve.site()));
      return true;
    }
    return sabotage == Sabotage.NO_REBUILD && action instanceof RebuildAction.ReadFirstFrames;
  }
}
