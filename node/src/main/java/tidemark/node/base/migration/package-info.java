/**
 * The SQL that takes a database from an older format to this release's.
 *
 * <p>There is one definition of each function, view and trigger: the script that installs it. A
 * {@code Reinstallation} is derived from that script. What cannot be derived, such as a new column,
 * is a file under {@code src/main/resources/migrations} ({@code SqlSteps}). {@code
 * bootstrap.upgrade} decides when they run.
 *
 * <h2>Changing a format</h2>
 *
 * <p>Once a format is released, its steps and its records in {@code src/test/resources/formats} are
 * frozen, and the next change raises the number in {@code VersionedFormat}. A change needs:
 *
 * <ul>
 *   <li>nothing, for a function or its signature, a view, a trigger, an event trigger, a grant, or
 *       a new table, sequence or type;
 *   <li>nothing, for a replicated table's views, if their names stay. {@code view-floor.sql} has to
 *       find a view's first LSN in the text of every format;
 *   <li>an SQL step, for an existing table or type, a removed object, a view that loses or retypes
 *       columns, or a {@code SELECT} or {@code DO} that has to run;
 *   <li>a default in the record's constructor, for a field of stored JSON. In {@code
 *       Json.POSITIONAL} records, new fields come last;
 *   <li>a {@code StateStep}, listed in {@code StateUpgrade}, for any other change to a znode;
 *   <li>a branch on the version in {@code Frame.decode}, for a frame. Staged chunks have no
 *       version, so the encoding of changes may only gain new kinds.
 * </ul>
 *
 * <p>The routing hash cannot change.
 *
 * <p>An SQL step is a file {@code migrations/FORMAT/{replica,copy,head,source}/NAME.sql}. It runs
 * exactly once, in the order of formats and names.
 *
 * <ul>
 *   <li>Those in {@code replica} run on both copies and heads, before their own.
 *   <li>{@code NAME.sql} runs before the functions and views are replaced, and {@code
 *       NAME.last.sql} after that. Drop objects in the latter.
 *   <li>On the source, {@code {name}} stands for the installation's schema.
 *   <li>A step of format 7 also runs on format 5, where a table that was new in 6 is still missing.
 *       Use {@code IF EXISTS}.
 *   <li>Readers wait for a step's locks, so it must not rewrite or scan a replicated table.
 *   <li>A copy keeps more than its tables show: {@code former_row} has rows of Tidemark's tables as
 *       text, and {@code catalog.revert} has SQL. A view that a waiting site has deferred keeps its
 *       old text until the site goes on.
 * </ul>
 *
 * <p>{@code UpgradeTest}, {@code UpgradeAfterSwitchoverTest} and {@code UpgradeObstaclesTest} build
 * the releases of formats 5, 6 and 7 from the repository's history ({@code c980b8b9}, {@code
 * c97154d8} and {@code 04c07c65}), and upgrade real installations. Without that history they are
 * skipped, unless {@code CI} is set. {@code FormatsTest} and the tests named {@code Stored...Test}
 * compare each format with its record.
 */
package tidemark.node.base.migration;
