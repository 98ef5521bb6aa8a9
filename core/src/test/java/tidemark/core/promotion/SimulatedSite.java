package tidemark.core.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.promotion.PromotionMachine.Action;
import tidemark.core.promotion.PromotionMachine.Kind;

/** A site's servers, which apply goes on feeding, and the attempts at promoting them. */
final class SimulatedSite {
  /** The end of the promotion's process. */
  static final class Killed extends Exception {}

  private record Decision(long lsn, int primary, List<Integer> donors) {}

  private static final class Server {
    PromotionPhase phase = PromotionPhase.REPLICATING;
    boolean isFed = true;
    boolean isRetired;
    long applied;
    Optional<Decision> decision = Optional.empty();
  }

  final Set<Kind> cutOff = EnumSet.noneOf(Kind.class);
  final SimulatedSteps steps;
  private final Random random;
  private final List<Server> servers;

  /** The repeatable actions that have ended on the primary. */
  private final Set<Kind> ended = EnumSet.noneOf(Kind.class);

  /** What the running attempt has in memory. */
  private Optional<Decision> known = Optional.empty();

  SimulatedSite(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    servers = Stream.generate(Server::new).limit(1 + random.nextInt(5)).toList();
    steps = new SimulatedSteps(random);
  }

  void promote() {
    for (int finished = 0; finished < 2; ) {
      try {
        attempt();
        finished++;
      } catch (Killed e) {
        known = Optional.empty();
      }
    }
    assertThat(servers).filteredOn(each -> each.phase == PromotionPhase.OPEN).hasSize(1);
    steps.assertAsIfRunInOrder();
  }

  private void attempt() throws Killed {
    PromotionMachine machine =
        new PromotionMachine(servers.stream().map(each -> each.phase).toList());
    runAll(machine);
    machine.chosen(known.orElseThrow().primary(), known.orElseThrow().donors());
    runAll(machine);
  }

  private void runAll(PromotionMachine machine) throws Killed {
    for (Optional<Action> next = machine.next(); next.isPresent(); next = machine.next()) {
      servers.stream()
          .filter(each -> each.isFed)
          .forEach(each -> each.applied += random.nextInt(3));
      mayKill(next.get().kind());
      run(next.get().kind(), servers.get(next.get().server()));
      ended.add(next.get().kind());
    }
  }

  private void run(Kind kind, Server server) throws Killed {
    switch (kind) {
      case FENCE -> {
        assertThat(server.decision).isEmpty();
        server.phase = PromotionPhase.FENCED;
        mayKill(kind);
        server.isFed = false;
      }
      case DECIDE -> known = Optional.of(decide());
      case RECALL -> known = Optional.of(server.decision.orElseThrow());
      case RECORD -> {
        advance(server, PromotionPhase.DECIDED);
        server.decision = known;
      }
      case RETIRE -> server.isRetired = true;
      case BRING_CONTENTS -> assertThat(server.phase).isLessThan(PromotionPhase.PLANNED);
      case REWIND -> {
        assertThat(servers).allMatch(each -> each.decision.equals(known) && !each.isFed);
        advance(server, PromotionPhase.REWOUND);
        server.applied = known.orElseThrow().lsn();
      }
      case PLAN -> {
        assertThat(ended).contains(Kind.BRING_CONTENTS).doesNotContain(Kind.GATHER);
        assertThat(copies()).allMatch(each -> each.applied == known.orElseThrow().lsn());
        advance(server, PromotionPhase.PLANNED);
      }
      case GATHER ->
          assertThat(copies()).noneMatch(each -> each.phase.isBefore(PromotionPhase.PLANNED));
      case CONVERT -> {
        assertThat(ended).contains(Kind.GATHER);
        steps.run();
      }
      case ANNOUNCE -> {
        assertThat(ended).contains(Kind.CONVERT);
        assertThat(server.phase).isEqualTo(PromotionPhase.PLANNED);
      }
      case OPEN -> {
        assertThat(ended).contains(Kind.ANNOUNCE);
        assertThat(servers).filteredOn(each -> !each.isRetired).containsExactly(server);
        server.phase = PromotionPhase.OPEN;
        mayKill(kind);
      }
    }
  }

  private Decision decide() {
    assertThat(servers).allMatch(each -> each.decision.isEmpty() && !each.isFed);
    int primary = random.nextInt(servers.size());
    return new Decision(
        servers.stream().mapToLong(each -> each.applied).min().orElseThrow(),
        primary,
        IntStream.range(0, servers.size())
            .filter(each -> each != primary && random.nextBoolean())
            .boxed()
            .toList());
  }

  private List<Server> copies() {
    Decision decision = known.orElseThrow();
    return Stream.concat(Stream.of(decision.primary()), decision.donors().stream())
        .map(servers::get)
        .toList();
  }

  /** No phase is skipped, or reached twice. */
  private static void advance(Server server, PromotionPhase phase) {
    assertThat(server.phase.compareTo(phase)).isEqualTo(-1);
    server.phase = phase;
  }

  private void mayKill(Kind during) throws Killed {
    if (random.nextInt(8) == 0) {
      cutOff.add(during);
      throw new Killed();
    }
  }
}
