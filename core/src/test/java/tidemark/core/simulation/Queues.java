package tidemark.core.simulation;

import java.util.List;

/** Each channel's queue and then the manifests'. Losing them all begins a new generation. */
record Queues(int generation, List<Queue> all) {
  Queue of(int queue) {
    return all.get(queue);
  }

  Queue manifests() {
    return all.get(all.size() - 1);
  }
}
