package tidemark.node.io.replica.layouts;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Layout;
import tidemark.node.base.config.LayoutOrigin;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.tables.TablesLayout;
import tidemark.node.io.replica.versions.VersionsLayout;

/** Chooses a copy's {@link SiteLayout}, and compares it with the one that its database has. */
public final class Layouts {
  private Layouts() {}

  public static SiteLayout of(Copy copy) {
    return of(copy.layout(), copy.behindHead());
  }

  private static SiteLayout of(Layout layout, boolean behindHead) {
    return switch (layout) {
      case TABLES -> new TablesLayout();
      case VERSIONS -> new VersionsLayout(behindHead);
    };
  }

  /** By what the server has stored, for a command that may have only its address. */
  public static SiteLayout on(Session server, boolean behindHead) throws SQLException {
    return of(stored(server).orElse(Layout.VERSIONS), behindHead);
  }

  /** Empty if the database is no copy. */
  public static Optional<Layout> stored(Session session) throws SQLException {
    return session.first(
        "SELECT to_regclass(?) IS NOT NULL WHERE to_regclass('tidemark_data.setup') IS NOT NULL",
        row -> row.getBoolean(1) ? Layout.TABLES : Layout.VERSIONS,
        TablesLayout.RECORD);
  }

  /** Why the database cannot be fed in the layout that the configuration fixes, or that it has. */
  public static List<Problem> problems(Copy copy, Session session) throws SQLException {
    Layout present = stored(session).orElse(copy.layout());
    return present != copy.layout() && copy.layoutOrigin() == LayoutOrigin.FIXED
        ? List.of(mismatch(copy, present))
        : of(present, copy.behindHead()).problems(session);
  }

  /** The settings of one of the site's servers that make slow the layout that it has or gets. */
  public static List<Problem> advice(Site site, Session server) throws SQLException {
    return site.heads().isEmpty()
        ? of(LayoutChoice.on(site, server).layout(), false).advice(server)
        : of(site.copies().get(0)).advice(server);
  }

  private static Problem mismatch(Copy copy, Layout stored) {
    return new Problem(
        "site %s has the layout \"%s\", but %s \"%s\""
            .formatted(
                copy.site(),
                stored,
                copy.layoutOrigin() == LayoutOrigin.FIXED ? "is configured as" : "was taken for",
                copy.layout()),
        "A database keeps the layout that it was filled in.",
        ("Write layout = \"%s\" for this site. To go over to the other layout, add a site with"
                + " it on a new database, and then retire this one; see docs/starting/layouts.md.")
            .formatted(stored));
  }

  /** Fails unless the database can be fed or filled in the very layout that the copy has. */
  public static void require(Copy copy, Session session) throws SQLException {
    Optional<Layout> stored = stored(session);
    if (stored.isEmpty() && copy.layoutOrigin() == LayoutOrigin.OPEN) {
      throw new ProblemException(
          "the layout of site %s has not been chosen yet".formatted(copy.site()),
          "Its server has only just answered.",
          "");
    }
    List<Problem> problems =
        stored.isPresent() && stored.get() != copy.layout()
            ? List.of(mismatch(copy, stored.get()))
            : of(copy).problems(session);
    if (!problems.isEmpty()) {
      throw new ProblemException(problems);
    }
  }

  /** A server that does not answer may. */
  public static boolean keepsCutoffs(Site site) {
    Layout layout =
        site.layoutOrigin() == LayoutOrigin.OPEN ? LayoutChoice.ask(site).layout() : site.layout();
    return layout == null || of(layout, false).keepsCutoffs();
  }

  /** Those of the sites that keep cut-offs. Fails if none does. */
  public static List<Site> requireCutoffs(List<Site> sites) {
    List<Site> keeping = sites.stream().filter(Layouts::keepsCutoffs).toList();
    if (keeping.isEmpty()) {
      throw new ConfigException(
          "cut-offs do not work with the layout \"tables\"",
          "That is the layout of site %s. Nothing was changed.".formatted(sites.get(0).name()),
          """
          Add a site that keeps them, on an empty database. Put these lines into the configuration, and run "tidemark reload":
          [sites.books]
          replica = "postgresql://HOST/DATABASE"
          layout = "versions\"""");
    }
    return keeping;
  }
}
