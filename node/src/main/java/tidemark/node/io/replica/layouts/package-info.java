/**
 * Chooses a site's layout, and finds out which one a database has. Other code asks the {@code
 * SiteLayout} that it gets here what that can do.
 */
package tidemark.node.io.replica.layouts;
