package tidemark.node.base.config;

import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;

/**
 * The {@code [existing]} section: a ZooKeeper and a BookKeeper that someone else runs.
 *
 * @param servers the ZooKeeper servers, as {@code host:port,host:port}
 * @param folder the ZooKeeper path that holds this replicator's data; empty for the root
 * @param bookKeeper the {@code metadataServiceUri} of the bookies
 * @param authority the CA certificate for both services, if they are reached by TLS
 * @param certificate our client certificate, with its key, if they ask for one
 */
public record ExternalServices(
    String servers,
    String folder,
    URI bookKeeper,
    Optional<Path> authority,
    Optional<Path> certificate) {
  private static final String HOST = "[\\w.-]+:\\d{1,5}";
  private static final String FOLDER = "(/[\\w-][\\w.-]*)";

  /** Empty if the file has no such section, or if a mistake in it has been reported. */
  static Optional<ExternalServices> read(TomlSection root, Path base) {
    // [existing] saves running the queue and coordination roles; that gain was not measured. It is
    // off since other servers do not catch up after an old disk, so the source has to keep its WAL
    // for longer. Use it where ZooKeeper and BookKeeper are run already. See
    // journal/bugs/existing-bookies-could-lose-frames-whose-wal-was-gone.md.
    TomlSection section = root.section("existing");
    Optional<String> zooKeeper =
        section.get(
            "zookeeper",
            shaped(HOST + "(," + HOST + ")*" + FOLDER + "*", "zk1:2181,zk2:2181/bank"));
    Optional<URI> bookKeeper =
        section
            .get(
                "bookkeeper",
                shaped(
                    "zk(\\+\\w+)?://" + HOST + "(;" + HOST + ")*" + FOLDER + "+",
                    "zk+hierarchical://zk1:2181;zk2:2181/ledgers"))
            .map(URI::create);
    Optional<Path> authority = section.get("ca", TomlSection::text).map(base::resolve);
    Optional<Path> certificate = section.get("certificate", TomlSection::text).map(base::resolve);
    // Lets a cluster with [tls] use existing servers that have none. No gain in speed was measured
    // for it. It is off since rows then travel unencrypted. Turn it on only if the network to those
    // servers is trusted. See journal/security.md.
    boolean plaintext = section.get("plaintext", TomlSection::flag).orElse(false);
    if (!root.has("existing")) {
      return Optional.empty();
    }
    if (!section.has("zookeeper") || !section.has("bookkeeper")) {
      root.reportProblem(
          "existing",
          "[existing] is incomplete",
          "The section needs the keys zookeeper and bookkeeper.");
    }
    if (authority.isEmpty() && (certificate.isPresent() || (root.has("tls") && !plaintext))) {
      root.reportProblem(
          "existing",
          "[existing] names no \"ca\", so rows would travel to it unencrypted",
          "Name the certificate authority of those servers, or say plaintext = true and give no certificate.");
    }
    return zooKeeper.flatMap(
        address -> {
          String[] parts = address.split("/", 2);
          String folder = parts.length > 1 ? parts[1] : "";
          return bookKeeper.map(
              uri -> new ExternalServices(parts[0], folder, uri, authority, certificate));
        });
  }

  private static Function<Object, String> shaped(String pattern, String example) {
    return value -> {
      if (!TomlSection.text(value).matches(pattern)) {
        throw new IllegalArgumentException("Write it like \"" + example + "\".");
      }
      return TomlSection.text(value);
    };
  }
}
