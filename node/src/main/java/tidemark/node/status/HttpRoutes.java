package tidemark.node.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Quantity;

/** What each path at {@code --listen} answers. Nothing is worked out until it is asked for. */
final class HttpRoutes {
  private static final Duration READY_LAG = Duration.ofSeconds(10);

  /** The least time between two requests to the gate, however many clients ask. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** Without a gate, each report costs connections to the databases. */
  private static final long REUSE_WHEN_DOWN_NANOS = Duration.ofSeconds(1).toNanos();

  private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/uPlot";
  private static final Map<String, String> FILES =
      Map.of(
          "/", "page/index.html",
          "/icon.svg", "page/icon.svg",
          "/page.css", "page/page.css",
          "/page.js", "page/page.js",
          "/bars.js", "page/bars.js",
          "/trends.js", "page/trends.js",
          "/words.js", "page/words.js",
          "/uplot.css", UPLOT + ".min.css",
          "/uplot.js", UPLOT + ".iife.min.js");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "svg", "image/svg+xml", "css", "text/css", "js", "text/javascript");

  record Answer(int code, String type, byte[] body) {
    static Answer text(int code, String text) {
      return new Answer(code, "text/plain; charset=utf-8", (text.strip() + "\n").getBytes(UTF_8));
    }

    static Answer json(int code, Object value) {
      return new Answer(code, "application/json", Json.write(value).getBytes(UTF_8));
    }
  }

  private final Supplier<Config> config;
  private Optional<StatusReport> latest = Optional.empty();
  private long askedNanos;

  HttpRoutes(Supplier<Config> config) {
    this.config = config;
  }

  Answer get(URI request) throws IOException, InterruptedException {
    return switch (Objects.toString(request.getPath(), "")) {
      case "/healthz" -> Answer.text(200, "ok");
      case "/readyz" -> readiness(request);
      case "/report" -> Answer.json(200, report());
      case "/metrics" ->
          new Answer(
              200, Metrics.CONTENT_TYPE, Metrics.of(report(), config.get().sites().get(0).name()));
      case "/status" -> {
        Status status = report().status();
        yield Answer.json(code(status), status);
      }
      case "/status.txt" -> {
        Status status = report().status();
        yield Answer.text(code(status), StatusText.of(status, false, StatusText.USUAL_ROWS));
      }
      default -> file(Objects.toString(request.getPath(), ""));
    };
  }

  private static int code(Status status) {
    return status.state() == Status.State.DOWN ? 503 : 200;
  }

  private StatusReport report() throws InterruptedException {
    return reportSince(System.nanoTime());
  }

  /**
   * Requests share a report only if they came before the gate was asked. An older report could have
   * a lower LSN than another node has shown meanwhile.
   */
  private synchronized StatusReport reportSince(long requestNanos) throws InterruptedException {
    if (latest.isPresent()) {
      boolean down = latest.get().status().state() == Status.State.DOWN;
      if (requestNanos - askedNanos < (down ? REUSE_WHEN_DOWN_NANOS : 0)) {
        return latest.get();
      }
      TimeUnit.NANOSECONDS.sleep(askedNanos + MIN_INTERVAL_NANOS - System.nanoTime());
    }
    askedNanos = System.nanoTime();
    latest = Optional.of(StatusClient.report(config.get()));
    if (latest.get().status().state() == Status.State.DOWN) {
      askedNanos = System.nanoTime(); // Finding that out can take longer than it is reused.
    }
    return latest.get();
  }

  /** Whether a reader of the site gets an answer now, from every table, within the allowed lag. */
  private Answer readiness(URI request) throws InterruptedException {
    Config now = config.get();
    Duration limit;
    String name;
    boolean closedAllowed;
    Optional<Integer> head;
    try {
      head = parameter(request, "head").filter(text -> !text.isEmpty()).map(Integer::parseInt);
      limit = parameter(request, "lag").map(Quantity::duration).orElse(READY_LAG);
      name = parameter(request, "site").orElse(now.sites().get(0).name());
      // closed=allow keeps a site in a load balancer while a table is closed; that gain was not
      // measured. It is off since the balancer cannot know which tables a reader wants. Use it if
      // readers can do without one. See journal/waiting-for-closed-tables.md.
      closedAllowed = parameter(request, "closed").map(HttpRoutes::isAllow).orElse(false);
    } catch (IllegalArgumentException e) {
      return Answer.text(400, "write it as /readyz?lag=5s&site=NAME&head=0&closed=allow");
    }
    if (!now.hasSite(name)) {
      return now.topology().retired().stream().anyMatch(site -> site.name().equals(name))
          ? Answer.text(503, "the site has been retired")
          : Answer.text(400, "there is no such site");
    }
    List<DatabaseUri> heads = now.site(name).heads();
    if (head.filter(number -> number < 0 || number >= heads.size()).isPresent()) {
      return Answer.text(400, "the site has no such head");
    }
    Status status = report().status();
    Optional<Status.Site> site = status.site(name);
    if (head.isPresent()
        && !site.map(Status.Site::head).equals(head.map(number -> heads.get(number).toString()))) {
      return Answer.text(503, "that head is not the active one");
    }
    Optional<ClosedTables> closed = site.map(Status.Site::closed);
    boolean ready =
        site.filter(it -> it.isReady(limit)).isPresent() && (closedAllowed || closed.isEmpty());
    List<String> lines = new ArrayList<>();
    lines.add(site.map(Status.Site::summary).orElse(status.summary()));
    if (closed.isPresent()) {
      lines.addAll(closed.get().details(StatusText.USUAL_ROWS));
      status.warnings().forEach(warning -> lines.addAll(warning.lines().toList()));
    }
    lines.replaceAll(StatusText::printable);
    return Answer.text(ready ? 200 : 503, String.join("\n", lines));
  }

  private static boolean isAllow(String value) {
    if (!value.equals("allow")) {
      throw new IllegalArgumentException(value);
    }
    return true;
  }

  private static Optional<String> parameter(URI request, String name) {
    return Arrays.stream(Objects.toString(request.getRawQuery(), "").split("&"))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), UTF_8))
        .findFirst();
  }

  private static Answer file(String path) throws IOException {
    String resource = FILES.get(path);
    if (resource == null) {
      return Answer.text(404, "try /, /status, /status.txt, /metrics, /healthz or /readyz");
    }
    try (InputStream in = HttpRoutes.class.getResourceAsStream(resource)) {
      String type = TYPES.get(resource.substring(resource.lastIndexOf('.') + 1));
      return new Answer(200, type + "; charset=utf-8", in.readAllBytes());
    }
  }
}
