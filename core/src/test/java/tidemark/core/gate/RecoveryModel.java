package tidemark.core.gate;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tidemark.core.gate.CopyReport.Symptom;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Shard;

/**
 * Damaged copies under a {@link RecoveryPolicy}, at the worst of times: the queues are at their
 * cap, every site is in step, and the source is many caps ahead of capture. So a rebuild from the
 * source succeeds only if every copy that holds the queues is draining them.
 */
final class RecoveryModel {
  enum Condition {
    HEALTHY,
    /** Its server never answers again. */
    GONE,
    EMPTY,
    TRIMMED,
    /** It waits for a row that will never be handed over. */
    WAITING
  }

  record Place(String site, Shard shard) {}

  private static final Lsn BEHIND = new Lsn(100);
  private static final Lsn GATE = new Lsn(200);

  private static final class Copy {
    final String name;
    final Place place;
    Condition condition;
    boolean building;
    boolean abandoned;

    /** A running rebuild has told in-step mode not to wait for its shard. */
    boolean passedOver;

    /** Every rebuild, also one that fails, starts the clock of {@code apply.give-up} again. */
    boolean clockRestarted;

    Copy(String name, Place place, Condition condition) {
      this.name = name;
      this.place = place;
      this.condition = condition;
    }
  }

  private final List<Copy> copies = new ArrayList<>();
  private final Map<Copy, RecoveryPolicy.Rebuild> running = new HashMap<>();
  private final Random random;

  /** Unless a server is gone, nothing may depend on {@code apply.give-up} running out. */
  private final boolean giveUpExpires;

  RecoveryModel(List<Place> places, List<Condition> conditions, long seed) {
    for (int i = 0; i < places.size(); i++) {
      copies.add(new Copy(Integer.toString(i), places.get(i), conditions.get(i)));
    }
    random = new Random(seed);
    giveUpExpires = conditions.contains(Condition.GONE) || random.nextBoolean();
  }

  /** Whether all that answers is healthy, at each site that has a server left for every shard. */
  boolean hasRecovered() {
    return copies.stream()
        .filter(copy -> copy.condition != Condition.GONE)
        .filter(copy -> everyShard(copy, other -> other.condition != Condition.GONE))
        .allMatch(copy -> copy.condition == Condition.HEALTHY && !copy.building);
  }

  /** One copy's builder starts or ends a rebuild. */
  void step() {
    RecoveryPolicy first = policy();
    boolean pinned = running.values().stream().anyMatch(rebuild -> rebuild.peer().isEmpty());
    copies.forEach(it -> it.passedOver = pinned && first.shardAwaitsRebuild(first.copy(it.name)));
    RecoveryPolicy before = policy();
    copies.forEach(copy -> copy.abandoned |= before.shouldAbandonAtCap(before.copy(copy.name)));
    RecoveryPolicy policy = policy();
    Copy copy = copies.get(random.nextInt(copies.size()));
    if (running.containsKey(copy)) {
      finish(running.remove(copy), policy);
    } else if (hasRows(copy) && !holds(copy, policy) && random.nextBoolean()) {
      copy.condition = Condition.TRIMMED;
    } else {
      policy.plan(policy.copy(copy.name)).ifPresent(rebuild -> begin(copy, rebuild));
    }
  }

  private void begin(Copy builder, RecoveryPolicy.Rebuild rebuild) {
    if (members(rebuild).stream().anyMatch(it -> it.building || it.condition == Condition.GONE)) {
      throw new AssertionError("a copy that is not available was chosen: " + rebuild);
    }
    members(rebuild).forEach(copy -> copy.building = true);
    running.put(builder, rebuild);
  }

  private void finish(RecoveryPolicy.Rebuild rebuild, RecoveryPolicy policy) {
    List<Copy> members = members(rebuild);
    boolean built = rebuild.peer().isPresent() || queuesDrain(policy);
    for (Copy copy : members) {
      copy.building = false;
      copy.abandoned = false;
      copy.clockRestarted = !built;
      if (built) {
        copy.condition = rebuild.peer().map(peer -> find(peer).condition).orElse(Condition.HEALTHY);
      } else if (hasRows(copy) && random.nextBoolean()) {
        copy.condition = Condition.TRIMMED; // The rebuild had let go of its frames.
      }
    }
    Place place = members.get(0).place;
    if (built && rebuild.peer().isEmpty() && members.size() < place.shard().count()) {
      // The snapshot may have skipped a row that the other shards need.
      boolean skipped = random.nextBoolean();
      copies.stream()
          .filter(copy -> skipped && copy.place.site().equals(place.site()))
          .filter(copy -> members.stream().noneMatch(member -> member.place.equals(copy.place)))
          .filter(copy -> copy.condition == Condition.HEALTHY)
          .forEach(copy -> copy.condition = Condition.WAITING);
    }
  }

  private boolean queuesDrain(RecoveryPolicy policy) {
    List<Copy> holders = copies.stream().filter(copy -> holds(copy, policy)).toList();
    int channels = 6;
    return holders.stream().allMatch(this::drains)
        && IntStream.range(0, channels)
            .allMatch(c -> holders.stream().anyMatch(copy -> copy.place.shard().holds(c)));
  }

  /** In in-step mode, a healthy copy goes on only while all shards of its site do. */
  private boolean drains(Copy copy) {
    return copy.building
        || (copy.condition == Condition.HEALTHY
            && everyShard(
                copy,
                other ->
                    other.building || other.passedOver || other.condition == Condition.HEALTHY));
  }

  private RecoveryPolicy policy() {
    return new RecoveryPolicy(copies.stream().map(this::report).toList());
  }

  private CopyReport report(Copy copy) {
    Set<Symptom> symptoms = EnumSet.noneOf(Symptom.class);
    if (copy.condition == Condition.EMPTY) {
      symptoms.add(Symptom.EMPTY);
    } else if (copy.condition == Condition.TRIMMED) {
      symptoms.add(Symptom.FRAMES_TRIMMED);
    } else if (copy.condition == Condition.WAITING) {
      symptoms.add(Symptom.AWAITS_ROW);
      // The floor rises only when the rebuild of the shard that owes the row is over.
      if (everyShard(copy, RecoveryModel::hasRows)) {
        symptoms.add(Symptom.AWAITS_ROW_BELOW_FLOOR);
      }
    }
    if (giveUpExpires && !drains(copy) && !copy.clockRestarted) {
      symptoms.add(Symptom.STALLED);
    }
    if (copy.abandoned) {
      symptoms.add(Symptom.ABANDONED);
    }
    boolean away = copy.condition == Condition.GONE || copy.condition == Condition.EMPTY;
    CopyPhase idle = away ? CopyPhase.AWAY : CopyPhase.FOLLOWING;
    return new CopyReport(
        copy.name,
        copy.place.site(),
        copy.place.shard(),
        copy.building ? CopyPhase.BUILDING : idle,
        drains(copy) ? GATE : BEHIND,
        0,
        symptoms);
  }

  /** Whether every shard of the copy's site has such a copy. */
  private boolean everyShard(Copy of, Predicate<Copy> such) {
    return copies.stream()
            .filter(copy -> copy.place.site().equals(of.place.site()) && such.test(copy))
            .map(copy -> copy.place)
            .distinct()
            .count()
        == of.place.shard().count();
  }

  private static boolean hasRows(Copy copy) {
    return !copy.building
        && (copy.condition == Condition.HEALTHY || copy.condition == Condition.WAITING);
  }

  private static boolean holds(Copy copy, RecoveryPolicy policy) {
    return policy.holdsQueues(policy.copy(copy.name));
  }

  private List<Copy> members(RecoveryPolicy.Rebuild rebuild) {
    return rebuild.copies().stream().map(this::find).toList();
  }

  private Copy find(CopyReport report) {
    return copies.get(Integer.parseInt(report.name()));
  }

  @Override
  public String toString() {
    return copies.stream().map(copy -> report(copy) + "\n").toList().toString();
  }
}
