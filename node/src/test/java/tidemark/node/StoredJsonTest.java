package tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.VersionedFormat;
import tidemark.node.io.cluster.Znodes;

/**
 * The names and types of all JSON that outlives a process. It is made from records, so that
 * renaming a component would silently lose what an older release has stored under the old name.
 */
class StoredJsonTest {
  private static final String NO_JSON = "";

  /** The class of each znode's value, by the path that {@link Znodes} has for it. */
  private static final Map<String, String> ZNODES =
      Map.ofEntries(
          Map.entry("/admission", "node.bootstrap.setup.VerifiedSourceRecord"),
          Map.entry("/admissions", "core.capture.Admissions"),
          Map.entry("/commit-gaps", "node.bootstrap.setup.CommitGaps"),
          Map.entry("/catalogs/", "node.bootstrap.setup.SchemaHistory$Delta"), // Or a Catalog.
          Map.entry("/early-closures", "node.bootstrap.setup.EarlyClosureRecord$Stored"),
          Map.entry("/caught-up", NO_JSON),
          Map.entry("/declared-indexes/", "node.role.gate.publish.DeclaredIndexRecord$Stored"),
          Map.entry("/demotions", "core.election.Demotions"),
          Map.entry("/response-times/", "core.election.NodeComparison$Report"),
          Map.entry("/direction", "node.bootstrap.setup.StoredDirection"),
          Map.entry("/epoch/", NO_JSON),
          Map.entry("/initial-sync", "node.bootstrap.setup.ClusterBootstrap$BegunSync"),
          Map.entry("/layout-", "node.role.KnownLayouts$Stored"),
          Map.entry("/new-storage", "node.bootstrap.setup.StorageRecord$OfSlot"),
          Map.entry("/notes", "node.io.cluster.CaptureWarnings$Messages"),
          Map.entry("/office/", NO_JSON),
          Map.entry("/outside-the-quorum", NO_JSON),
          Map.entry("/handovers", NO_JSON),
          Map.entry("/pause", "node.bootstrap.setup.StoredPause"),
          Map.entry("/pieces", NO_JSON),
          Map.entry("/present", NO_JSON),
          Map.entry("/promoted-", "node.role.gate.publish.PromotedServers$Stored"),
          Map.entry("/queues", "node.io.queue.LedgerChain"),
          Map.entry("/replan", "node.bootstrap.setup.Setup"),
          Map.entry("/resynced", "core.capture.ResyncedRows"),
          Map.entry("/roles", "node.io.definitions.RoleSet"),
          Map.entry("/row-limits-", "core.source.RowLimits"),
          Map.entry("/server-", "node.role.gate.publish.FormerServerCheck$Stored"),
          Map.entry("/setup", "node.bootstrap.setup.Setup"),
          Map.entry("/cutoffs-", "node.role.gate.publish.CutoffMemory$Remembered"),
          Map.entry("/site-nodes/", "node.role.gate.publish.CopyConnection$SiteNodes"),
          Map.entry("/topology", "node.base.config.Topology"),
          Map.entry("/topology-answers/", "node.io.cluster.TopologyRecords$Answer"),
          Map.entry("/topology-of-gate", "node.base.config.Topology"),
          Map.entry("/topology-proposal", "node.io.cluster.TopologyRecords$Proposal"),
          Map.entry("/turns/", "node.role.gate.publish.HeadConnection$ActiveHeadRecord"),
          Map.entry("/unwaited", "node.role.gate.term.UnwaitedRecord$Stored"));

  /** What only a copy, the source or a data directory holds. */
  private static final Map<String, String> ELSEWHERE =
      Map.ofEntries(
          Map.entry("copy: definitions.snapshot", "core.ddl.TransactionSnapshot"),
          Map.entry("copy: definitions.body", "node.io.definitions.Definitions$Body"),
          Map.entry("copy: cutoff.schema", "node.io.replica.ddl.SchemaAtLsn"),
          Map.entry("copy: sequences.body", "node.io.sequence.SequenceWatch$Values"),
          Map.entry("copy: a missed stretch", "core.apply.MissedStretch"),
          Map.entry(
              "copy: a former view's comment", "node.io.replica.versions.view.FormerViews$Origin"),
          Map.entry("copy: switchover", "node.io.replica.SwitchoverRecord"),
          Map.entry("folder: direction.json", "node.base.config.Direction"),
          Map.entry("folder: kept-wal/keeper.json", "core.keeper.Keeper$Stored"),
          Map.entry("folder: kept-wal/rule.json", "core.keeper.CommitRule"),
          Map.entry("folder: layouts.json", "node.role.DataDir$FilledLayouts"),
          Map.entry("folder: overridden.json", "node.role.DataDir$Overridden"),
          Map.entry("folder: replicator.json", "node.role.DataDir$Owner"),
          Map.entry("folder: topology-of-file.json", "node.base.config.Topology"),
          Map.entry("folder: topology.json", "node.base.config.Topology"),
          Map.entry("folder: run.json", "node.role.DataDir$Run"));

  private final Set<String> lines = new TreeSet<>();
  private final Set<Class<?>> described = new HashSet<>();

  @Test
  void whatIsWrittenHasNotChanged() throws Exception {
    new GoldenFile("json", VersionedFormat.STATE.written()).assertStill(describeAll());
  }

  /** {@code json-dropped-N.txt} has what release N no longer reads, and why that loses nothing. */
  @Test
  void whatAnOlderReleaseWroteIsStillRead() throws Exception {
    Set<String> accounted = new HashSet<>(describeAll());
    for (int format : VersionedFormat.STATE.upgrades()) {
      accounted.addAll(new GoldenFile("json-dropped", format).lines());
    }
    for (int format : VersionedFormat.STATE.upgrades()) {
      assertThat(new GoldenFile("json", format - 1).lines())
          .as("renamed, retyped, moved or removed since format %d", format - 1)
          .filteredOn(line -> !accounted.contains(line))
          .isEmpty();
    }
  }

  private List<String> describeAll() throws ReflectiveOperationException {
    List<String> paths = new ArrayList<>();
    for (Field path : Znodes.class.getFields()) {
      paths.add((String) path.get(null));
    }
    assertThat(ZNODES.keySet()).containsExactlyInAnyOrderElementsOf(paths);
    for (Map.Entry<String, String> each : ZNODES.entrySet()) {
      describeRoot("znode: " + each.getKey(), each.getValue());
    }
    for (Map.Entry<String, String> each : ELSEWHERE.entrySet()) {
      describeRoot(each.getKey(), each.getValue());
    }
    describeReports(SourceMessage.class);
    return List.copyOf(lines);
  }

  private void describeRoot(String place, String type) throws ClassNotFoundException {
    lines.add(
        type.equals(NO_JSON)
            ? place
            : place + " is " + describe(Class.forName("tidemark." + type)));
  }

  /**
   * They are in the source's WAL, in barriers and in the history of catalogs, under these names.
   */
  private void describeReports(Class<?> kind) {
    if (kind.isSealed()) {
      Arrays.stream(kind.getPermittedSubclasses()).forEach(this::describeReports);
    } else {
      lines.add("report: " + kind.getSimpleName() + " is " + describe(kind));
    }
  }

  /** Adds a line for each field or constant that the type has, and returns its name. */
  private String describe(Type type) {
    if (type instanceof ParameterizedType generic) {
      return describe(generic.getRawType())
          + Arrays.stream(generic.getActualTypeArguments())
              .map(this::describe)
              .collect(Collectors.joining(", ", "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    String name = plain.getTypeName().replaceFirst(".*[.]", "").replace('$', '.');
    if (plain.isEnum()) {
      for (Object constant : plain.getEnumConstants()) {
        lines.add(name + " = " + Json.write(constant));
      }
    } else if (plain.isRecord() && described.add(plain)) {
      RecordComponent[] components = plain.getRecordComponents();
      for (int i = 0; i < components.length; i++) {
        lines.add(
            "%s%s %s: %s"
                .formatted(
                    name,
                    Json.POSITIONAL.contains(plain) ? "[%02d]".formatted(i) : "",
                    new PropertyNamingStrategies.SnakeCaseStrategy()
                        .translate(components[i].getName()),
                    describe(components[i].getGenericType())));
      }
    }
    return name;
  }
}
