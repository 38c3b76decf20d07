package io.stowage.sql.calcite;

import com.google.common.collect.ImmutableList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelOptPredicateList;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.hint.HintStrategyTable;
import org.apache.calcite.rel.hint.RelHint;
import org.apache.calcite.rel.metadata.RelMetadataQuery;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.validate.AggregatingSelectScope;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** Turns a validated query into relational operators, converting each WITH query only once. */
final class Converter extends SqlToRelConverter {
  /** Calcite reasons about nothing here: it does not know the types, and we normalize later. */
  static final UnaryOperator<RelBuilder.Config> LITERAL_MINDED =
      config ->
          config
              .withSimplify(false)
              .withSimplifyValues(false)
              .withSimplifyLimit(false)
              .withBloat(-1)
              .withAggregateUnique(true)
              .withPruneInputOfAggregate(false);

  /** The hint in which a set operation keeps its place in the text, since copies keep hints. */
  private static final String LINE = "line";

  private static final SqlToRelConverter.Config CONFIG =
      SqlToRelConverter.config()
          .withExpand(false)
          .withHintStrategyTable(
              HintStrategyTable.builder().hintStrategy(LINE, (_, _) -> false).build())
          .withAddJsonTypeOperatorEnabled(false)
          .withRelBuilderConfigTransform(LITERAL_MINDED);

  private final IdentityHashMap<SqlNode, Origin.With> converted = new IdentityHashMap<>();

  private final IdentityHashMap<SqlNode, GroupedRow> grouped = new IdentityHashMap<>();
  private int placeholders;

  Converter(Validator validator, CalciteCatalogReader catalog) {
    super(
        (_, _, _, _) -> {
          throw new IllegalStateException("there are no views");
        },
        validator,
        catalog,
        cluster(catalog.getTypeFactory()),
        StandardConvertletTable.INSTANCE,
        CONFIG);
  }

  private static RelOptCluster cluster(RelDataTypeFactory types) {
    RelOptCluster cluster =
        RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), new RexBuilder(types));
    cluster.setMetadataQuerySupplier(NoMetadata::new);
    return cluster;
  }

  @Override
  protected void convertFrom(
      Blackboard bb, @Nullable SqlNode from, @Nullable List<String> fieldNames) {
    if (from instanceof SqlWithItem item) {

      bb.setRoot(read(item.query), true);
    } else {
      super.convertFrom(bb, from, fieldNames);
    }
  }

  @Override
  protected RelNode convertSetOp(SqlCall call) {
    int line = call.<SqlNode>operand(1).getParserPosition().getLineNum();
    RelNode rel = super.convertSetOp(call);
    return rel instanceof SetOp operation
        ? operation.withHints(
            List.of(RelHint.builder(LINE).hintOption(Integer.toString(line)).build()))
        : rel;
  }

  @Override
  protected void convertAgg(
      Blackboard bb, SqlSelect select, List<SqlNode> orderBy, List<SqlNode> extras) {
    super.convertAgg(bb, select, orderBy, extras);
    bb.setRoot(
        Objects.requireNonNull(grouped.remove(select)).resolve(Objects.requireNonNull(bb.root)),
        false);
  }

  /**
   * Subqueries converted before this call are in keys or in aggregates, and read ungrouped rows.
   */
  @Override
  protected RelNode createAggregate(
      Blackboard bb,
      ImmutableBitSet keys,
      ImmutableList<ImmutableBitSet> sets,
      List<AggregateCall> calls) {
    RelNode groups = super.createAggregate(bb, keys, sets, calls);
    if (bb.scope.getNode() instanceof SqlSelect select
        && bb.getValidator().getSelectScope(select) instanceof AggregatingSelectScope scope) {
      grouped.put(select, new GroupedRow(groups, scope));
    }
    return groups;
  }

  @Override
  protected @Nullable RexNode convertExtendedExpression(SqlNode node, Blackboard bb) {
    if (!(node instanceof SqlCall call
        && call.getOperator() instanceof Opaque opaque
        && opaque.isOuterColumn())) {
      return null;
    }
    SqlIdentifier column = bb.scope.fullyQualify(call.operand(0)).identifier;
    SqlValidatorScope.ResolvedImpl source = new SqlValidatorScope.ResolvedImpl();
    bb.scope.resolve(column.names.subList(0, 1), catalogReader.nameMatcher(), false, source);
    GroupedRow row = grouped.get(source.only().scope.getNode());
    if (row == null) {
      return null;
    }
    placeholders++;
    return row.placeholder(column, opaque.token());
  }

  /** A WITH query that reads an enclosing query's row has no one result to share. */
  private RelNode read(SqlNode query) {
    Origin.With with = converted.get(query);
    if (with == null) {
      int placeholdersBefore = placeholders;
      RelNode rel = convertQueryRecursive(query, false, null).project();
      if (placeholders > placeholdersBefore || !RelOptUtil.getVariablesUsed(rel).isEmpty()) {
        return rel;
      }
      with = new Origin.With(Subqueries.toJoins(rel));
      converted.put(query, with);
    }
    with.addReader();
    return new Leaf(cluster, with.query().getRowType(), with);
  }

  /** Answers "unknown" to what Calcite asks while it builds, which it would compile code for. */
  private static final class NoMetadata extends RelMetadataQuery {
    @Override
    public @Nullable Boolean areColumnsUnique(
        RelNode rel, ImmutableBitSet columns, boolean ignoreNulls) {
      return null;
    }

    @Override
    public @Nullable Boolean areColumnsUnique(RelNode rel, ImmutableBitSet columns) {
      return null;
    }

    @Override
    public @Nullable Double getMaxRowCount(RelNode rel) {
      return null;
    }

    @Override
    public @Nullable Double getMinRowCount(RelNode rel) {
      return null;
    }

    @Override
    public RelOptPredicateList getPulledUpPredicates(RelNode rel) {
      return RelOptPredicateList.EMPTY;
    }
  }
}
