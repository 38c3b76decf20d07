package io.stowage.model.notation;

import static java.util.stream.Collectors.joining;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Operator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.Field;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Prints plans and their parts as text, using the same name for a column wherever it appears. */
public final class PlanPrinter {
  private static final String INDENT = "  ";

  private final ExpressionPrinter exprs;
  private final PropertyPrinter properties;
  private final OperatorPrinter operators;

  private PlanPrinter(Stream<? extends Operator> operators) {
    this(operators, /* showsValues= */ true);
  }

  private PlanPrinter(Stream<? extends Operator> operators, boolean showsValues) {
    this.exprs = new ExpressionPrinter(new ColumnDisplayNames(operators), showsValues);
    this.properties = new PropertyPrinter(exprs);
    this.operators = new OperatorPrinter(exprs, properties);
  }

  public static PlanPrinter of(LogicalQuery query) {
    return new PlanPrinter(query.nodes().map(LogicalPlan::operator));
  }

  public static PlanPrinter of(JobPlan plan) {
    return new PlanPrinter(plan.nodes().map(PhysicalPlan::operator));
  }

  /** Prints {@code ?} for each constant, since planning takes some of them from rows. */
  public static PlanPrinter withoutValues(JobPlan plan) {
    return new PlanPrinter(plan.nodes().map(PhysicalPlan::operator), /* showsValues= */ false);
  }

  /**
   * A printer for use without a plan. It prints every column's plain name, even if that is
   * ambiguous.
   */
  public static PlanPrinter bare() {
    return new PlanPrinter(Stream.empty());
  }

  /** The shared subplans, each under its {@code $id}, and then the root, as indented trees. */
  public static String tree(LogicalQuery query) {
    PlanPrinter printer = of(query);
    return forest(
        query.shared(),
        query.root(),
        LogicalPlan::inputs,
        node -> printer.operator(node.operator()));
  }

  /** Prints a physical plan as indented trees, with the properties that each operator delivers. */
  public static String tree(JobPlan plan) {
    PlanPrinter printer = of(plan);
    return tree(
        plan,
        node ->
            printer.operator(node.operator()) + "  {" + printer.delivered(node.delivered()) + "}");
  }

  /** Prints a physical plan as indented trees, with the caller's text for each operator. */
  public static String tree(JobPlan plan, Function<PhysicalPlan, String> line) {
    return forest(plan.materialized(), plan.root(), PhysicalPlan::inputs, line);
  }

  /** Prints a layout, for example {@code hash(id)/600 sorted(id)}. */
  public static String layout(Layout layout, List<Field> fields) {
    return PropertyPrinter.layout(layout, fields);
  }

  public String expr(Expr expr) {
    return exprs.of(expr);
  }

  /** Prints expressions, separated by commas. */
  public String exprs(List<? extends Expr> list) {
    return exprs.list(list);
  }

  /** Prints sort keys as they would follow ORDER BY. */
  public String order(List<SortKey> order) {
    return exprs.order(order);
  }

  public String operator(Operator operator) {
    return operators.of(operator);
  }

  public String distribution(Distribution distribution) {
    return properties.distribution(distribution);
  }

  public String delivered(DeliveredProperties delivered) {
    return properties.delivered(delivered);
  }

  private static <N> String forest(
      Map<Integer, N> held, N root, Function<N, List<N>> inputs, Function<N, String> line) {
    Stream<String> shared =
        held.entrySet().stream()
            .flatMap(
                entry ->
                    Stream.concat(
                        Stream.of("$" + entry.getKey()),
                        lines(entry.getValue(), INDENT, inputs, line)));
    return Stream.concat(shared, lines(root, "", inputs, line)).collect(joining("\n", "", "\n"));
  }

  private static <N> Stream<String> lines(
      N node, String indent, Function<N, List<N>> inputs, Function<N, String> line) {
    return Stream.concat(
        line.apply(node).lines().map(text -> indent + text),
        inputs.apply(node).stream().flatMap(input -> lines(input, indent + INDENT, inputs, line)));
  }
}
