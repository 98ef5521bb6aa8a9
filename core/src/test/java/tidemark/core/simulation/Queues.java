package tidemark.core.simulation;

import java.util.List;

/** Each channel's queue and then the manifests'. They are replaced if all are lost. */
record Queues(List<Queue> all) {
  Queue of(int queue) {
    return all.get(queue);
  }

  Queue manifests() {
    return all.get(all.size() - 1);
  }
}
