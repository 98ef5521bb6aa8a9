package tidemark.lab.scenario;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.lab.rig.Shape;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.SmallDisk;
import tidemark.lab.workload.Batch;
import tidemark.node.Json;

/** What a variant needs. Unless it says more, that is the bank under load on a usual cluster. */
final class Needs {
  final Scale scale;
  final Map<String, String> settings = new LinkedHashMap<>();
  final Map<String, String> sourceSettings = new LinkedHashMap<>();
  Shape shape;
  double rate;
  boolean hasStatements;
  List<Batch> batches = List.of();
  Site.Layout site = Site.Layout.ONE_SERVER;
  Optional<Site.Layout> secondSite = Optional.empty();
  boolean proxied;
  boolean queueWires;
  Optional<String> wiredRole = Optional.empty();
  long diskRoomBytes;
  boolean busyElsewhere;

  Needs(Scale scale) {
    this.scale = scale;
    shape = scale.pick(Shape.FULL, Shape.parse("coordination+queue,capture+gate+apply"));
    rate = scale.rate();
  }

  /** A setting of the cluster file. */
  Needs set(String name, String value) {
    settings.put(name, value);
    return this;
  }

  /** A setting of the source, if that is PostgreSQL. */
  Needs setOnSource(String name, String value) {
    sourceSettings.put(name, value);
    return this;
  }

  Needs shape(Shape other) {
    shape = other;
    return this;
  }

  Needs site(Site.Layout layout) {
    site = layout;
    return this;
  }

  Needs secondSite(Site.Layout layout) {
    secondSite = Optional.of(layout);
    return this;
  }

  /** Puts a wire in front of each node's queue. */
  Needs queueWires() {
    queueWires = true;
    return this;
  }

  /** Puts wires between the nodes of this role and all others. */
  Needs wires(String role) {
    wiredRole = Optional.of(role);
    return this;
  }

  Needs rate(double perSecond) {
    rate = perSecond;
    return this;
  }

  /** Adds the table {@code statements} and batches that write it, on the channels of accounts. */
  Needs batches(Batch... all) {
    String channels = Json.write("0-" + (all[0].channels() - 1));
    return statements(channels, all).set("plan.public.accounts", channels);
  }

  /** Adds the table {@code statements}, which only these batches write, on these channels. */
  Needs statements(String channels, Batch... all) {
    hasStatements = true;
    batches = List.of(all);
    return set("plan.public.statements", channels);
  }

  /** Puts a {@link QueueProxy} in front of the queue nodes. */
  Needs proxied() {
    proxied = true;
    return this;
  }

  /** Puts the queue nodes on one {@link SmallDisk}. */
  Needs smallDisk(long roomBytes) {
    diskRoomBytes = roomBytes;
    return this;
  }

  /** The load moves the source's log, but brings nothing to replicate. */
  Needs busyElsewhere() {
    busyElsewhere = true;
    return this;
  }
}
