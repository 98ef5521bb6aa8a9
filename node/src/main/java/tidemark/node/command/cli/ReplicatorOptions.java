package tidemark.node.command.cli;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.security.CertificateFolder;
import tidemark.node.base.security.TlsIdentity;
import tidemark.node.role.DataDir;
import tidemark.node.role.KnownDirection;
import tidemark.node.role.SameReplicatorCheck;
import tidemark.node.status.StatusClient;

/** The options by which a command finds a replicator. */
final class ReplicatorOptions {
  @Mixin private LocationOptions location;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  /**
   * For a command that needs no node. A {@code run} is then also found by its configuration file
   * alone, and has no members.
   */
  Config databases() {
    return location
        .file()
        .filter(path -> !DataDir.wasUsed(location.dataDir()))
        .map(path -> ConfigFile.read(location.file(), ConfigFile.Flags.NONE))
        .filter(read -> read.members().isEmpty())
        .map(location::directed)
        .orElseGet(this::config);
  }

  /**
   * Finds the replicator again, for a long-running command: a {@code run} may start later, and has
   * a new port each time.
   */
  Optional<Config> findAgain(Config earlier) {
    try {
      return Optional.of(earlier.members().size() > 1 ? earlier : config());
    } catch (ConfigException e) {
      return Optional.empty();
    }
  }

  /** Also loads a certificate, if the replicator's nodes require one. */
  Config config() {
    return config(false);
  }

  /** The same, also if the file has other addresses for all of a {@code run}'s databases. */
  Config configBeforeAMove() {
    return config(true);
  }

  private Config config(boolean mayHaveMoved) {
    Optional<Config> file = location.file().map(path -> readFile());
    Config config =
        file.filter(read -> !read.members().isEmpty()).orElseGet(() -> lastRun(file, mayHaveMoved));
    loadCertificate(config);
    return config;
  }

  /** The nodes answer no command without it, if they use TLS. */
  static void loadCertificate(Config config) {
    config
        .tls()
        .map(CertificateFolder::new)
        .ifPresent(folder -> TlsIdentity.assume(folder, folder.forCommand(config.members())));
  }

  /** For a command that has the nodes overwrite all of {@code run}'s databases. */
  void checkFileNamesAll(Config run) {
    if (location.file().isEmpty()) {
      return;
    }
    List<DatabaseUri> named = readFile().servers();
    for (DatabaseUri server : run.servers()) {
      if (named.stream().noneMatch(server::isSameDatabase)) {
        throw new ConfigException(
            "the last \"tidemark run\" has %s, which the file no longer names".formatted(server),
            "That database would be overwritten too.",
            "Start \"tidemark run\" with the file first.");
      }
    }
  }

  /** For a command that copies the tables that a stopped {@code run} had selected last. */
  void checkFileSelectsTheSame(Config run) throws InterruptedException {
    if (!run.isAlone() || StatusClient.ask(run).isPresent()) {
      return;
    }
    TableSelection last = run.selection();
    TableSelection named = location.file().isEmpty() ? last : readFile().selection();
    if (!named.include().equals(last.include()) || !named.exclude().equals(last.exclude())) {
      throw new ConfigException(
          "the file selects other tables than the last \"tidemark run\"",
          "The file has %s. The last run had %s.".formatted(named, last),
          "Start \"tidemark run\" with the file first.");
    }
  }

  /** The file may have a later {@code [plan]} than {@code run} has started with. */
  Map<String, List<Integer>> planInFile(Config run) {
    return (location.file().isPresent() ? readFile() : run).plan();
  }

  /** The file with its own sites and nodes, whatever a reload has made of them. */
  Optional<Config> asWritten() {
    return location
        .file()
        .map(
            path ->
                KnownDirection.forCommand(
                    ConfigFile.read(location.file(), ConfigFile.Flags.NONE), location::dataDir));
  }

  private Config readFile() {
    return location.directed(ConfigFile.read(location.file(), ConfigFile.Flags.NONE));
  }

  /** Two files in one folder have the same default directory, which only one of them has used. */
  private Config lastRun(Optional<Config> file, boolean mayHaveMoved) {
    Config run = DataDir.readLastRun(location.dataDir());
    if (file.isPresent()
        && !(sameSource(file.get(), run) && sameSites(file.get(), run))
        && !(mayHaveMoved && hasAMovedSite(file.get(), run))) {
      throw new ConfigException(
          "the file %s and the data directory %s name different databases"
              .formatted(location.file().orElseThrow(), location.dataDir()),
          "The file has %s. The directory was last used for %s."
              .formatted(describe(file.get()), describe(run)),
          "Give the --data-dir that goes with this file. If the databases have moved, %s."
              .formatted(
                  run.topology().version() > 0 && sameSource(file.get(), run)
                      ? "start their servers, and run \"tidemark reload\" first"
                      : "start \"tidemark run\" with the file first"));
    }
    return file.map(
            read ->
                run.withPasswordsFrom(read, DataDir.readOverridden(location.dataDir()))
                    .withAccepted(read.accepted().and(run.accepted().entries())))
        .orElse(run);
  }

  /** A database that also answers at its old address has been copied, and has not moved. */
  private boolean hasAMovedSite(Config file, Config run) {
    Optional<String> ours = DataDir.owner(location.dataDir()).map(DataDir.Owner::id);
    Predicate<Site> isOurs =
        site ->
            site.copies().stream()
                .anyMatch(copy -> SameReplicatorCheck.replicatorOf(copy.uri()).equals(ours));
    return ours.isPresent()
        && file.sites().stream()
            .filter(site -> run.hasSite(site.name()))
            .anyMatch(site -> isOurs.test(site) && !isOurs.test(run.site(site.name())));
  }

  private static boolean sameSource(Config file, Config run) {
    if (file.source() instanceof DatabaseUri one && run.source() instanceof DatabaseUri other) {
      return one.isSameDatabase(other);
    }
    return file.source().equals(run.source());
  }

  /** The file may have gained or lost a site or a copy, of which {@code run} has yet to learn. */
  private static boolean sameSites(Config file, Config run) {
    List<String> known = run.sites().stream().map(Site::name).toList();
    List<Site> common = file.sites().stream().filter(site -> known.contains(site.name())).toList();
    return !common.isEmpty()
        && common.stream().allMatch(site -> shareACopy(site, run.site(site.name())));
  }

  private static boolean shareACopy(Site one, Site other) {
    return one.copies().stream()
        .anyMatch(
            copy -> other.copies().stream().map(Copy::uri).anyMatch(copy.uri()::isSameDatabase));
  }

  private static String describe(Config config) {
    return "the source %s and the replica %s"
        .formatted(
            config.source(),
            config.sites().stream()
                .map(site -> site.copies().get(0).uri().toString())
                .collect(Collectors.joining(", ")));
  }
}
