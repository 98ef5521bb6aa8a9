package tidemark.core.simulation;

import java.util.List;
import tidemark.core.controller.MaintainSpareHead;
import tidemark.core.controller.SpareHeadEvent;

/** The gate's standing session with one head of a site that has several. */
final class SpareHeadSession {
  private static final int TIMEOUT_MILLIS = 1500;
  private static final int RETRY_MILLIS = 300;

  private final GateNode gate;
  private final String site;
  private final HeadServer head;
  private final int number;
  private Connection connection;

  SpareHeadSession(GateNode gate, Site site, HeadServer head) {
    this.gate = gate;
    this.site = site.name;
    this.head = head;
    number = site.heads.indexOf(head);
    gate.after(0, this::connect);
  }

  void carryOut(MaintainSpareHead step) {
    connection.call(
        () -> {
          head.standBy(step.activeEpoch());
          boolean hasTarget = step.schema().isPresent() && gate.world.percent(80);
          if (hasTarget) {
            head.follow(step.schema().get().target());
          }
          return new SpareHeadEvent.Maintained(site, number, hasTarget, List.of());
        },
        gate::post);
  }

  private void connect() {
    connection =
        new Connection(
            gate,
            head,
            TIMEOUT_MILLIS,
            () -> {
              gate.post(new SpareHeadEvent.Failed(site, number, "no answer"));
              gate.after(RETRY_MILLIS, this::connect);
            });
    connection.execute(
        () -> head.adopt(gate.queues), () -> gate.post(new SpareHeadEvent.Connected(site, number)));
  }
}
