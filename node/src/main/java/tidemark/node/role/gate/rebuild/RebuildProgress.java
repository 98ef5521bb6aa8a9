package tidemark.node.role.gate.rebuild;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.SyncProgress;

/** How far the rebuilds that are under way have got, for the status. */
public final class RebuildProgress {
  /** One copy's rebuild: where its rows come from, and how many have come. */
  public record Entry(String from, SyncProgress progress) {}

  private final Map<String, Supplier<Optional<Entry>>> byCopy = new ConcurrentHashMap<>();

  public Optional<Entry> of(String copy) {
    return byCopy.getOrDefault(copy, Optional::empty).get();
  }

  /** Why the copy is not following, with the progress of its rebuild if one is under way. */
  public String describe(ClusterSnapshot.Copy copy) {
    return of(copy.spec().name())
        .map(now -> "being rebuilt from " + now.from() + ": " + now.progress())
        .orElse(copy.failure());
  }

  /** What is reported to the result is shown for these copies until the scope ends. */
  Consumer<SyncProgress> track(Scope scope, List<String> copies, String from) {
    AtomicReference<Optional<Entry>> latest = new AtomicReference<>(Optional.empty());
    copies.forEach(copy -> byCopy.put(copy, latest::get));
    scope.own(() -> copies.forEach(byCopy::remove));
    return now -> latest.set(Optional.of(new Entry(from, now)));
  }
}
