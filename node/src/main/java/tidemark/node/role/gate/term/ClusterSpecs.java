package tidemark.node.role.gate.term;

import tidemark.core.controller.CatalogVersion;
import tidemark.core.controller.ClusterSpec;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Layout;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.versions.head.SchemaMarker;

/** Translates the node's configuration and catalogs into the controller's terms. */
public final class ClusterSpecs {
  private ClusterSpecs() {}

  public static ClusterSpec of(Config config, Setup setup) {
    boolean hasHeads = config.sites().stream().anyMatch(site -> !site.heads().isEmpty());
    return new ClusterSpec(
        setup.channels(),
        setup.captures(),
        version(new CatalogVersions.Entry(0, Lsn.ZERO, setup.catalog()), hasHeads),
        config.sites().stream().map(ClusterSpecs::of).toList(),
        config.membersWith(NodeConfig.Role.APPLY).stream()
            .map(node -> new ClusterSpec.ApplyNode(node.name(), node.host(), node.site()))
            .toList(),
        config.apply().skew(),
        config.apply().connections(),
        config.apply().giveUp(),
        config.apply().retention(),
        config.reportInterval());
  }

  public static ClusterSpec.Site of(Site site) {
    return new ClusterSpec.Site(
        site.name(),
        site.heads().size(),
        site.copies().stream()
            .map(
                copy ->
                    new ClusterSpec.Copy(
                        copy.name(), copy.shard(), copy.uri().keywords().getOrDefault("host", "")))
            .toList(),
        site.waitsForClosedTables(),
        site.layout() == Layout.TABLES);
  }

  /** Only a head needs the fingerprint, which costs a hash of every table. */
  public static CatalogVersion version(CatalogVersions.Entry entry, boolean forHead) {
    return new CatalogVersion(
        entry.number(),
        entry.since(),
        entry.catalog(),
        forHead ? SchemaMarker.fingerprint(entry.catalog()) : "");
  }

  public static CatalogVersions.Entry entry(CatalogVersion version) {
    return new CatalogVersions.Entry(version.number(), version.since(), version.catalog());
  }
}
