package tidemark.lab.scenario;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;

/** One address for readers, which leads to the oldest site that has not been retired. */
final class SiteSuccession implements AutoCloseable {
  private final List<Site> sites = new CopyOnWriteArrayList<>();
  private final CuttableProxy balancer;

  SiteSuccession(Site first) {
    sites.add(first);
    balancer = new CuttableProxy(() -> endpoint(serving()).port());
  }

  /** The site is closed with this object. */
  void add(Site next) {
    sites.add(next);
  }

  Site serving() {
    return sites.stream()
        .filter(
            site ->
                endpoint(site).value("SELECT to_regclass('tidemark_data.retired_site')").isEmpty())
        .findFirst()
        .orElseThrow();
  }

  String uri() {
    return new Database(balancer.port(), endpoint(sites.get(0)).name()).readerUri();
  }

  static Database endpoint(Site site) {
    return site.heads().get(0).database();
  }

  @Override
  public void close() {
    balancer.close();
    sites.stream().skip(1).forEach(Site::close);
  }
}
