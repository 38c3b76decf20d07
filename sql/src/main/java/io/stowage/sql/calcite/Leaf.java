package io.stowage.sql.calcite;

import java.util.Collections;
import java.util.List;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelOptTable;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.TranslatableTable;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.type.SqlTypeName;

/** A relation into which Calcite cannot look. */
public final class Leaf extends AbstractRelNode {
  private final Origin origin;

  Leaf(RelOptCluster cluster, RelDataType rowType, Origin origin) {
    super(cluster, cluster.traitSet());
    this.rowType = rowType;
    this.origin = origin;
  }

  public Origin origin() {
    return origin;
  }

  /** A table with these column names that turns into a leaf. */
  static AbstractTable table(List<String> columns, Origin origin) {
    return new LeafTable(columns, origin);
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return writer.item("leaf", getId());
  }

  private static final class LeafTable extends AbstractTable implements TranslatableTable {
    private final List<String> columns;
    private final Origin origin;

    LeafTable(List<String> columns, Origin origin) {
      this.columns = columns;
      this.origin = origin;
    }

    @Override
    public RelDataType getRowType(RelDataTypeFactory factory) {
      RelDataType type = Opaque.nullable(factory, SqlTypeName.BIGINT);
      return factory.createStructType(Collections.nCopies(columns.size(), type), columns);
    }

    @Override
    public RelNode toRel(RelOptTable.ToRelContext context, RelOptTable table) {
      return new Leaf(context.getCluster(), table.getRowType(), origin);
    }
  }
}
