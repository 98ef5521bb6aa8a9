package tidemark.lab.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets some servers stand for machines of their own, until it is closed. They get some cores each,
 * and all else that this program has started gets the rest. It needs {@code taskset}.
 */
public final class CoreShares implements AutoCloseable {
  private static final String ALLOWED = "Cpus_allowed_list:";

  private final List<Integer> cores = allowedCores();
  private final int each;

  /** The servers share out half of the cores, but each gets at least one. */
  public CoreShares(List<Postgres> servers) {
    this(servers, Math.max(1, allowedCores().size() / 2 / servers.size()));
  }

  /** If that leaves no core, the rest keeps all. */
  public CoreShares(List<Postgres> servers, int each) {
    this.each = each;
    int taken = each * servers.size();
    if (taken < cores.size()) {
      confine(ProcessHandle.current(), cores.subList(taken, cores.size()));
    }
    for (int i = 0; i < servers.size(); i++) {
      int first = i * each % cores.size();
      confine(
          ProcessHandle.of(servers.get(i).pid()).orElseThrow(), cores.subList(first, first + each));
    }
  }

  public int ofEachServer() {
    return each;
  }

  private static List<Integer> allowedCores() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      String list = lines.filter(line -> line.startsWith(ALLOWED)).findAny().orElseThrow();
      return Stream.of(list.substring(ALLOWED.length()).strip().split(",", -1))
          .map(range -> Stream.of(range.split("-", -1)).map(Integer::valueOf).toList())
          .flatMap(ends -> IntStream.rangeClosed(ends.get(0), ends.get(ends.size() - 1)).boxed())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The parent goes first, so that a child which begins meanwhile inherits its cores. */
  private static void confine(ProcessHandle parent, List<Integer> some) {
    String list = some.stream().map(String::valueOf).collect(Collectors.joining(","));
    confine(parent.pid(), list);
    parent.descendants().toList().forEach(child -> confine(child.pid(), list));
  }

  /** The process may have ended. */
  private static void confine(long pid, String list) {
    try {
      new ProcessBuilder("taskset", "-apc", list, Long.toString(pid))
          .redirectErrorStream(true)
          .redirectOutput(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    confine(ProcessHandle.current(), cores);
  }
}
