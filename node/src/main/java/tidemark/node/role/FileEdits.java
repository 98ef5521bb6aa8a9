package tidemark.node.role;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Direction;
import tidemark.node.base.config.Site;
import tidemark.node.base.config.Topology;
import tidemark.node.base.config.TopologyEdit;
import tidemark.node.io.replica.RetiredCheck;

/**
 * Tells an operator's edit of the sites or nodes from a file that is merely old. Either differs
 * from the {@link Topology} in force, but an edit must take effect or be refused, and an old file
 * must undo nothing. So the data directory remembers what the file had when the two last agreed.
 *
 * @param directed puts the databases where the last switchover has left them
 */
record FileEdits(Path dataDir, UnaryOperator<Config> directed) {
  /** What a reload with the file would change, apart from filling a retired site again. */
  List<String> differences(Topology inForce, Config file) {
    return compare(inForce, file, site -> false).lines();
  }

  void remember(Config file) throws IOException {
    Topology now = Topology.unversioned(directed.apply(file));
    if (!DataDir.topologyOfFile(dataDir).equals(Optional.of(now))) {
      DataDir.recordTopologyOfFile(dataDir, now);
    }
  }

  /**
   * The change that an operator has made in the file, and that is not in force.
   *
   * @param mayReturn whether a retired site that has been put back can be fed with what it has. One
   *     that can neither that nor be filled again is refused.
   */
  Optional<TopologyEdit> pending(Topology inForce, Config file, Predicate<Site> mayReturn) {
    Optional<TopologyEdit> sinceAgreement =
        DataDir.topologyOfFile(dataDir)
            .filter(earlier -> inForce.version() > 0)
            .map(earlier -> compare(earlier, file, site -> true))
            .filter(edit -> !edit.lines().isEmpty());
    if (sinceAgreement.isEmpty()) {
      return Optional.empty();
    }
    List<Site> added = sinceAgreement.get().addedSites();
    TopologyEdit edit =
        compare(
            inForce,
            file,
            site -> added.contains(site) && (mayReturn.test(site) || RetiredCheck.isEmptied(site)));
    for (Site site : added) {
      if (!edit.after().hasSite(site.name())) {
        throw new ConfigException(
            "site %s has been retired".formatted(site.name()),
            "The file has it again, but not all of its databases are empty.",
            "Take it out of the file. Or empty its databases, and run \"tidemark reload\".");
      }
    }
    return Optional.of(edit).filter(it -> !it.lines().isEmpty());
  }

  private TopologyEdit compare(Topology topology, Config file, Predicate<Site> returns) {
    Config before = directed.apply(topology.applyTo(file));
    Config written = directed.apply(file);
    // The file may have been rewritten for a switchover that this node has yet to learn of.
    boolean isAhead =
        written.source() instanceof DatabaseUri source
            && before.servers().stream().anyMatch(source::isSameDatabase);
    return TopologyEdit.toFile(
        before, isAhead ? Direction.of(before, 1).applyTo(written) : written, returns);
  }
}
