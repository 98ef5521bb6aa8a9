package tidemark.node.base.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tomlj.TomlArray;
import tidemark.core.Problem;
import tidemark.core.gate.MaxSkew;
import tidemark.core.routing.RoutingPlan;

/** Reads a {@link Config} from TOML and flags, and reports all its mistakes at once. */
public final class ConfigFile {
  /** Options from the command line. They override the file. */
  public record Flags(
      Optional<String> source,
      Optional<String> replica,
      Optional<Integer> channels,
      List<String> include,
      List<String> exclude) {
    public static final Flags NONE =
        new Flags(Optional.empty(), Optional.empty(), Optional.empty());

    /**
     * A placeholder replica for commands that never connect to one. It is used only if the file
     * defines no sites.
     */
    public static final Optional<String> ANY_REPLICA = Optional.of("postgresql://");

    /** The same for the source. It suits every setting. */
    public static final Optional<String> ANY_SOURCE = Optional.of("generator://any:1");

    public Flags(Optional<String> source, Optional<String> replica, Optional<Integer> channels) {
      this(source, replica, channels, List.of(), List.of());
    }
  }

  private static final int MAX_EXISTING_REPLICATION_FACTOR = 9;
  private static final long SMALLEST_KEPT_BYTES = 64 << 20;

  private final TomlSection root;
  private final Path folder;

  private ConfigFile(Optional<Path> file) {
    String name = file.map(Path::toString).orElse("the command line");
    root =
        TomlSection.parse(
            name, file.map(ConfigFile::text).orElse(""), "docs/reference/settings.md");
    folder = file.map(path -> path.toAbsolutePath().getParent()).orElse(Path.of(""));
  }

  public static Config read(Optional<Path> file, Flags flags) {
    ConfigFile reader = new ConfigFile(file);
    boolean unneeded = flags.replica().equals(Flags.ANY_REPLICA) && reader.hasSites();
    return reader.config(
        reader.uri("source", flags.source(), SourceUri::parse),
        reader.uri("replica", unneeded ? Optional.empty() : flags.replica(), DatabaseUri::parse),
        flags);
  }

  /** Reads only the local settings. Mistakes in them are reported by {@link #read}. */
  public static LocalSettings local(Optional<Path> file) {
    ConfigFile reader = new ConfigFile(file);
    return LocalSettings.read(reader.root, reader.folder);
  }

  /** The configuration for these two databases, with every other setting at its default. */
  public static Config defaults(SourceUri source, DatabaseUri replica) {
    return new ConfigFile(Optional.empty())
        .config(Optional.of(source), Optional.of(replica), Flags.NONE);
  }

  private static String text(Path file) {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", ""); // A byte order mark.
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + " is not in UTF-8", "", "Save the file as UTF-8.");
    } catch (IOException e) {
      throw new ConfigException("cannot read " + file, e.toString(), "Check the path.");
    }
  }

  private Config config(Optional<SourceUri> source, Optional<DatabaseUri> replica, Flags flags) {
    Optional<Integer> inFile =
        root.get("channels", TomlSection.number(1, RoutingPlan.MAX_CHANNELS));
    Optional<Integer> channels = flags.channels().or(() -> inFile);
    if (channels.filter(count -> count < 1 || count > RoutingPlan.MAX_CHANNELS).isPresent()) {
      root.reportProblem(
          new Problem("--channels is out of range", "", "Give a number from 1 to 1000."));
    }
    List<NodeConfig> members = members(root.section("nodes"));
    Map<String, List<Integer>> plan = plan(channels.orElse(Config.DEFAULT_CHANNELS));
    TableSelection selection =
        new TableSelection(
            patterns("include", flags.include()),
            patterns("exclude", flags.exclude()),
            root.get("accept", value -> new Accepted(TomlSection.texts(value)))
                .orElse(Accepted.NOTHING));
    int decoders = root.get("decoders", TomlSection.number(0, 16)).orElse(4);
    // "physical" keeps that decoder on a minor release that has not been checked, where "auto"
    // falls back to the walsender: a p99 of 32 ms against 200 or more on the workload bank. It is
    // off since such a release may have changed the WAL. Turn it on once its notes show no such
    // change. See journal/the-default-decoder.md.
    Decoding decoding =
        root.get("decoding", value -> Decoding.parse(TomlSection.text(value)))
            .orElse(Decoding.AUTO);
    Config.KeepWal keepWal =
        keepWal(flags.source().equals(Flags.ANY_SOURCE) ? Optional.empty() : source);
    Duration flushInterval = root.get("tick", ConfigFile::duration).orElse(Duration.ofMillis(2));
    int captures = captures(source, members, channels.orElse(Config.DEFAULT_CHANNELS));
    List<Site> sites = SitesReader.read(root, replica);
    checkSites(members, sites);
    Config.Queue queue = queue(root.section("queue"), members);
    Optional<ExternalServices> existing = ExternalServices.read(root, folder);
    Config.Apply apply = apply(root.section("apply"));
    Optional<Path> tls = tls(root.section("tls"));
    LocalSettings.read(root, folder);
    root.finish();
    OptionalInt chosen = channels.map(OptionalInt::of).orElse(OptionalInt.empty());
    return new Config(
        source.orElseThrow(),
        sites,
        chosen,
        captures,
        plan,
        selection,
        flushInterval,
        decoders,
        decoding,
        keepWal,
        queue,
        apply,
        tls,
        existing,
        members,
        Topology.AS_CONFIGURED);
  }

  private Config.KeepWal keepWal(Optional<SourceUri> source) {
    // With keepers a disaster loses no acknowledged commit; without, it lost up to 1,914 in a
    // trial. It is off since each commit then waits for their disks, which hold every database's
    // WAL. Turn it on where a synchronous standby would be needed. See journal/keepers.md.
    boolean isOn = root.get("keep-wal", TomlSection::flag).orElse(false);
    long capBytes =
        root.get("keep-wal-cap", value -> Quantity.bytes(TomlSection.text(value)))
            .orElse(16L << 30);
    if (capBytes < SMALLEST_KEPT_BYTES) {
      root.reportProblem("keep-wal-cap", "\"keep-wal-cap\" is too small", "Give 64MB or more.");
    }
    if (isOn && source.filter(SourceUri.Generator.class::isInstance).isPresent()) {
      root.reportProblem("keep-wal", "the generator has no WAL to keep", "Remove this line.");
    } else if (isOn && root.has("existing")) {
      root.reportProblem(
          "keep-wal",
          "keepers run on queue nodes, and [existing] leaves none",
          "Remove this line, or give nodes the roles queue and coordination in place of [existing].");
    }
    return new Config.KeepWal(isOn, capBytes);
  }

  private int captures(Optional<SourceUri> source, List<NodeConfig> members, int channels) {
    long nodes = members.stream().filter(m -> m.roles().contains(NodeConfig.Role.CAPTURE)).count();
    int most = (int) Math.max(1, Math.min(nodes, channels));
    // Several captures drain faster: 1,626,000 rows a second with 8 against 791,000 with 3, on 50
    // machines. It is off since PostgreSQL decodes its whole WAL for each. Raise it only for the
    // generator, above the 440,000 rows a second of one capture. See journal/many-machines.md.
    int captures = root.get("captures", TomlSection.number(1, most)).orElse(1);
    if (captures > 1 && source.filter(DatabaseUri.class::isInstance).isPresent()) {
      root.reportProblem(
          "captures",
          "a PostgreSQL source takes only one capture partition",
          "Remove this line: the source would decode its whole WAL for each partition, and one partition keeps up with that.");
    }
    return captures;
  }

  private List<String> patterns(String key, List<String> flag) {
    List<String> inFile = root.get(key, TomlSection::texts).orElse(List.of());
    if (key.equals("include") && root.has(key) && inFile.isEmpty()) {
      root.reportProblem(
          key, "\"include\" names no table", "Name some, or remove the line to take every table.");
    }
    return flag.isEmpty() ? inFile : flag;
  }

  private Optional<Path> tls(TomlSection section) {
    Path certificates = folder.resolve(section.get("dir", TomlSection::text).orElse("certs"));
    // [tls] encrypts the links between nodes, and admits only members. It is off since it needs
    // certificates, and took about a fifth more CPU in one pair of runs on a busy machine. Turn it
    // on for any cluster beyond loopback. See journal/security.md.
    return root.has("tls") ? Optional.of(certificates) : Optional.empty();
  }

  private <T> Optional<T> uri(String key, Optional<String> flag, Function<String, T> parser) {
    Optional<T> inFile = root.get(key, value -> parser.apply(TomlSection.text(value)));
    String hint = "Give --%s postgresql://user@host:5432/database.".formatted(key);
    if (flag.isEmpty() && !root.has(key) && !(key.equals("replica") && hasSites())) {
      root.reportProblem(new Problem("no " + key + " is given", "", hint));
    }
    try {
      return flag.map(parser).or(() -> inFile);
    } catch (IllegalArgumentException e) {
      root.reportProblem(new Problem("the " + key + " URI is not valid", e.getMessage(), hint));
      return Optional.empty();
    }
  }

  private boolean hasSites() {
    return !root.section("sites").keys().isEmpty();
  }

  private Map<String, List<Integer>> plan(int channels) {
    TomlSection section = root.section("plan");
    Map<String, List<Integer>> plan = new TreeMap<>();
    for (String table : section.keys()) {
      section.get(table, value -> channelList(value, channels)).ifPresent(c -> plan.put(table, c));
    }
    return plan;
  }

  private static List<Integer> channelList(Object value, int channels) {
    Function<Object, Integer> channel = TomlSection.number(0, channels - 1);
    List<Integer> list = List.of();
    if (value instanceof Long) {
      list = List.of(channel.apply(value));
    } else if (value instanceof TomlArray array) {
      list = array.toList().stream().map(channel).toList();
    } else if (value instanceof String range && range.matches("\\d{1,4}(-\\d{1,4})?")) {
      String[] ends = range.split("-");
      int first = channel.apply(Long.valueOf(ends[0]));
      int last = channel.apply(Long.valueOf(ends[ends.length - 1]));
      list = IntStream.rangeClosed(first, last).boxed().toList();
    }
    if (list.isEmpty()) {
      throw new IllegalArgumentException(
          "Write \"schema.table\" = \"0-11\", or a list of channels such as [0, 1, 2].");
    }
    return list;
  }

  private Config.Queue queue(TomlSection section, List<NodeConfig> members) {
    int nodes =
        root.has("existing")
            ? MAX_EXISTING_REPLICATION_FACTOR
            : (int) members.stream().filter(m -> m.roles().contains(NodeConfig.Role.QUEUE)).count();
    Function<Object, Long> size = value -> Quantity.bytes(TomlSection.text(value));
    return new Config.Queue(
        section.get("copies", TomlSection.number(1, Math.max(1, nodes))).orElse(nodes >= 3 ? 3 : 1),
        section.get("cap", size).orElse(16L << 30),
        section.get("rollover", size).orElse(32L << 20),
        section.get("reserve", size).orElse(256L << 20),
        section.get("manifests", TomlSection::flag).orElse(true));
  }

  private static Config.Apply apply(TomlSection section) {
    return new Config.Apply(
        section.get("connections", TomlSection.number(1, 1000)).orElse(24),
        // A skew bounds how far channels run ahead of a stalled one. Readers gain nothing,
        // since they see whole transactions either way, so it is off and the others keep
        // working. Set it where the applied positions must stay together. Neither gain nor cost
        // in lag is on record. See journal/in-step.md.
        section
            .get("skew", value -> Quantity.skew(TomlSection.text(value)))
            .orElse(MaxSkew.UNLIMITED),
        section.get("give-up", ConfigFile::duration).orElse(Duration.ofMinutes(1)),
        section.get("retention", ConfigFile::duration).orElse(Duration.ofSeconds(10)),
        section.get("evict-after", ConfigFile::duration).orElse(Duration.ofSeconds(5)),
        section.get("compact-within", ConfigFile::duration).orElse(Duration.ofSeconds(20)),
        section
            .get("cutoff-cap", value -> Quantity.bytes(TomlSection.text(value)))
            .orElse(16L << 30));
  }

  private List<NodeConfig> members(TomlSection nodes) {
    List<NodeConfig> members = new ArrayList<>();
    for (String name : nodes.keys()) {
      TomlSection node = nodes.section(name);
      if (!node.has("port") || !node.has("roles")) {
        nodes.reportProblem(
            name, "node " + name + " is incomplete", "A node needs a port and roles.");
      }
      members.add(
          new NodeConfig(
              name,
              node.get("host", TomlSection::text).orElse("127.0.0.1"),
              node.get("port", TomlSection.number(1, 65536 - NodeConfig.PORTS)).orElse(0),
              node.get("queue-address", TomlSection::text),
              node.get("site", TomlSection::text),
              node.get("roles", ConfigFile::roles).orElse(Set.of()),
              folder.resolve(node.get("data-dir", TomlSection::text).orElse(name))));
    }
    checkRoles(members);
    return members;
  }

  private void checkRoles(List<NodeConfig> members) {
    if (members.isEmpty()) {
      if (root.has("existing")) {
        root.reportProblem("existing", "[existing] is for a cluster", "Add [nodes]; one will do.");
      }
      return;
    }
    for (NodeConfig.Role role : NodeConfig.Role.values()) {
      boolean taken = members.stream().anyMatch(member -> member.roles().contains(role));
      boolean replaced =
          root.has("existing")
              && (role == NodeConfig.Role.COORDINATION || role == NodeConfig.Role.QUEUE);
      if (taken && replaced) {
        root.reportProblem(
            "nodes",
            "a node has the role " + role,
            "The servers under [existing] replace that role.");
      } else if (!taken && !replaced) {
        root.reportProblem(
            "nodes", "no node has the role " + role, "A cluster needs all five roles.");
      }
    }
  }

  private void checkSites(List<NodeConfig> members, List<Site> sites) {
    List<String> names = sites.stream().map(Site::name).toList();
    if (members.stream()
        .flatMap(member -> member.site().stream())
        .anyMatch(site -> !names.contains(site))) {
      root.reportProblem("nodes", "a node names an unknown site", "The sites are " + names + ".");
    }
    for (String site : members.isEmpty() ? List.<String>of() : names) {
      if (members.stream()
          .noneMatch(
              m ->
                  m.roles().contains(NodeConfig.Role.APPLY)
                      && m.site().orElse(site).equals(site))) {
        root.reportProblem(
            "nodes", "no apply node works for site " + site, "Give one that site, or none.");
      }
    }
  }

  private static Duration duration(Object value) {
    return Quantity.duration(TomlSection.text(value));
  }

  private static Set<NodeConfig.Role> roles(Object value) {
    List<NodeConfig.Role> all = List.of(NodeConfig.Role.values());
    Set<NodeConfig.Role> roles = EnumSet.noneOf(NodeConfig.Role.class);
    for (Object name : TomlSection.list(value)) {
      roles.add(
          all.stream()
              .filter(role -> role.toString().equals(name))
              .findAny()
              .orElseThrow(() -> new IllegalArgumentException("The roles are " + all + ".")));
    }
    return roles;
  }
}
