package tidemark.core.promotion;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One attempt at promoting a site, from the fence on. It starts from the phases that the servers
 * have stored, and gives the actions that remain, one at a time. A server is known by its place in
 * that list.
 *
 * <p>The order keeps these rules, wherever an attempt is cut off:
 *
 * <ol>
 *   <li>The final LSN is chosen once, when nothing can write to any server.
 *   <li>No server is changed before all know that decision.
 *   <li>No step runs before all chosen servers have theirs, since planning looks at the storage.
 *   <li>No table takes writes before it has all rows, and {@link Kind#ANNOUNCE} has ended.
 * </ol>
 */
public final class PromotionMachine {
  /** What an action does. Those that reach no phase can be repeated. */
  public enum Kind {
    /** Shuts Tidemark's nodes out, and ends their sessions. */
    FENCE,
    /** Chooses the final LSN and the servers. */
    DECIDE,
    /** Reads what an earlier attempt has chosen. */
    RECALL,
    /** Stores the decision. */
    RECORD,
    /** Turns clients away from a server other than the primary. */
    RETIRE,
    /** Brings the primary what was copied from the stopped source. */
    BRING_CONTENTS,
    REWIND,
    PLAN,
    /** Copies the other shards' rows to the primary. */
    GATHER,
    /** Runs the steps that turn views into tables. */
    CONVERT,
    /** Says that writes are about to open. */
    ANNOUNCE,
    /** Lets writers in, and runs all remaining steps, also those that have failed before. */
    OPEN
  }

  public record Action(Kind kind, int server) {}

  private final List<PromotionPhase> phases;
  private final Deque<Action> remaining = new ArrayDeque<>();

  /** The servers are fenced in this order. */
  public PromotionMachine(List<PromotionPhase> phases) {
    this.phases = List.copyOf(phases);
    // An attempt that has stored the fence may not have ended the sessions.
    addBefore(PromotionPhase.DECIDED, Kind.FENCE, all());
    remaining.add(
        all().stream()
            .filter(server -> !phases.get(server).isBefore(PromotionPhase.DECIDED))
            .findFirst()
            .map(server -> new Action(Kind.RECALL, server))
            .orElse(new Action(Kind.DECIDE, 0)));
    addBefore(PromotionPhase.DECIDED, Kind.RECORD, all());
  }

  /**
   * What to do once the last action has succeeded. Empty when {@link #chosen} is due, and again at
   * the end.
   */
  public Optional<Action> next() {
    return Optional.ofNullable(remaining.poll());
  }

  /** The decision: {@code primary} gets the rows of the {@code donors}. */
  public void chosen(int primary, List<Integer> donors) {
    all().stream()
        .filter(server -> server != primary)
        .forEach(server -> remaining.add(new Action(Kind.RETIRE, server)));
    // The primary comes last. Only a peer that has replaced a lost donor can be behind it.
    List<Integer> copies = Stream.concat(donors.stream(), Stream.of(primary)).toList();
    addBefore(PromotionPhase.PLANNED, Kind.BRING_CONTENTS, List.of(primary));
    addBefore(PromotionPhase.REWOUND, Kind.REWIND, copies);
    addBefore(PromotionPhase.PLANNED, Kind.PLAN, copies);
    remaining.add(new Action(Kind.GATHER, primary));
    remaining.add(new Action(Kind.CONVERT, primary));
    addBefore(PromotionPhase.OPEN, Kind.ANNOUNCE, List.of(primary));
    remaining.add(new Action(Kind.OPEN, primary));
  }

  private void addBefore(PromotionPhase phase, Kind kind, List<Integer> servers) {
    servers.stream()
        .filter(server -> phases.get(server).isBefore(phase))
        .forEach(server -> remaining.add(new Action(kind, server)));
  }

  private List<Integer> all() {
    return IntStream.range(0, phases.size()).boxed().toList();
  }
}
