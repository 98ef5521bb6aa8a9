package tidemark.node.io.replica.versions.view;

import java.util.List;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.PrivateObjects;
import tidemark.node.io.replica.storage.SafeDrop;
import tidemark.node.io.replica.versions.storage.TableLayout;

/** The view under a table's own name, which shows its rows as they were at the consistent LSN. */
public record TableView(TableLayout layout) {
  private static final String PORTIONS = "tidemark_portions";

  public TableView(Table table) {
    this(new TableLayout(table));
  }

  /** What readers use, on a single server or a head. */
  String create(ViewConditions conditions) {
    Table table = layout.table();
    return conditions.view(
        Sql.name(table.schema()),
        Sql.name(table),
        layout.table().visibleColumns(),
        this::shown,
        layout.versions());
  }

  /** On a head: the same for the rows behind one foreign table, under its name. */
  public String portion(String remote, String shardGuard) {
    String name = PORTIONS + "." + layout.name(remote);
    String schema = Sql.name(layout.table().schema());
    String permitted =
        "AND tidemark.permitted_planning(%1$s, %2$s) AND (SELECT tidemark.permitted(%1$s, %2$s))\n"
            .formatted(Sql.literal(Sql.name(layout.table())), Sql.literal(schema));
    return "CREATE SCHEMA IF NOT EXISTS %s;\n".formatted(schema)
        + ViewConditions.onHead(permitted, shardGuard)
            .view(
                PORTIONS, name, layout.table().visibleColumns(), this::shown, layout.object(remote))
        + PrivateObjects.relation(name)
        + "; GRANT SELECT ON %s TO PUBLIC".formatted(name);
  }

  public String dropPortion(String remote) {
    return SafeDrop.orRetire("VIEW", PORTIONS + "." + layout.name(remote));
  }

  private String shown(String column) {
    return layout.shown(List.of(column));
  }
}
