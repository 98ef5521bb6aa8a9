package tidemark.lab.scenario;

import static tidemark.lab.scenario.Fault.CUT;
import static tidemark.lab.scenario.Fault.EMPTY_DISK;
import static tidemark.lab.scenario.Fault.GIVEN_UP;
import static tidemark.lab.scenario.Fault.HALF_CUT;
import static tidemark.lab.scenario.Fault.KILL;
import static tidemark.lab.scenario.Fault.OLD_DISK;
import static tidemark.lab.scenario.Fault.PAUSE;
import static tidemark.lab.scenario.Fault.ROLLING;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tidemark.lab.rig.Shape;
import tidemark.lab.rig.Site;
import tidemark.node.config.Member;

/** No single machine matters: each role suffers each fault, on a site with shards and copies. */
final class Failover {
  private enum Role {
    QUEUE(0.5, "3xcoordination+queue,capture+gate+apply"),
    CAPTURE(5, "coordination+queue+gate+apply,2xcapture"),
    GATE(3, "coordination+queue+capture+apply,2xgate"),
    APPLY(3, "coordination+queue+capture+gate,2xapply"),
    COPY(0.5, "coordination+queue,capture+gate+apply"),
    HEAD(5, "coordination+queue,capture+gate+apply"),
    SITE(0.5, "coordination+queue,capture+gate+apply,apply");

    private final double lagGoalSeconds;
    private final String smallShape;

    Role(double lagGoalSeconds, String smallShape) {
      this.lagGoalSeconds = lagGoalSeconds;
      this.smallShape = smallShape;
    }

    List<Fault> faults() {
      return switch (this) {
        case QUEUE -> List.of(KILL, PAUSE, CUT, ROLLING, OLD_DISK, EMPTY_DISK);
        case CAPTURE, GATE, APPLY -> List.of(KILL, PAUSE, ROLLING);
        case COPY -> List.of(KILL, PAUSE, CUT, HALF_CUT, ROLLING, OLD_DISK, EMPTY_DISK, GIVEN_UP);
        case HEAD -> List.of(KILL, PAUSE, HALF_CUT, ROLLING, OLD_DISK, EMPTY_DISK);
        case SITE -> List.of(KILL, PAUSE, CUT);
      };
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private Failover() {}

  static List<Variant> variants() {
    return Stream.of(Role.values())
        .flatMap(role -> role.faults().stream().map(fault -> variant(role, List.of(fault))))
        .toList();
  }

  /** The same faults on fewer clusters, up to four in a row: starting one costs more than they. */
  static List<Variant> tours() {
    return Stream.of(Role.values())
        .flatMap(
            role -> {
              List<Fault> all = role.faults();
              int half = all.size() / 2;
              return all.size() <= 4
                  ? Stream.of(variant(role, all))
                  : Stream.of(
                      variant(role, all.subList(0, half)),
                      variant(role, all.subList(half, all.size())));
            })
        .toList();
  }

  private static Variant variant(Role role, List<Fault> faults) {
    String name = role + "-" + String.join(",", faults.stream().map(Fault::toString).toList());
    return new Variant(
        name,
        staging -> needs(staging, role, faults),
        run -> faults.forEach(fault -> play(run, role, fault)));
  }

  private static Staging needs(Staging staging, Role role, List<Fault> faults) {
    Scale scale = staging.scale;
    Site.Layout layout = Site.Layout.of(scale.pick(3, 2), 2);
    boolean cuts = faults.stream().anyMatch(Fault::isCut);
    staging.shape(scale.pick(Shape.STANDBY, Shape.parse(role.smallShape))).site(layout);
    if (faults.contains(GIVEN_UP)) {
      staging.set("apply.give-up", 2 * scale.outage().toSeconds() + "s");
    }
    return switch (role) {
      case QUEUE -> cuts ? staging.queueWires() : staging;
      case CAPTURE, GATE, APPLY -> staging;
      case COPY, HEAD -> cuts ? staging.site(layout.withWires()) : staging;
      case SITE ->
          staging
              .secondSite(Site.Layout.ONE_SERVER.withWires())
              .set("nodes." + scale.pick("apply2", "apply1") + ".site", Stage.SECOND_SITE);
    };
  }

  private static void play(Run run, Role role, Fault fault) {
    String name = role + "-" + fault;
    if (role == Role.SITE) {
      new SecondSite(run, name, fault).play(role.lagGoalSeconds);
    } else {
      new Episode(run, name, crew(run, role), fault).play(role.lagGoalSeconds);
    }
  }

  private static Crew crew(Run run, Role role) {
    int shards = run.stage().site().layout().shards();
    return switch (role) {
      case COPY -> new Copies(run, Math.floorMod(run.seed(), shards));
      case HEAD, SITE -> new SiteHeads(run);
      case QUEUE, CAPTURE, GATE, APPLY -> new Nodes(run, Member.Role.valueOf(role.name()));
    };
  }
}
