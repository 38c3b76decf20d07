package io.stowage.sql.rewrite;

import static io.stowage.model.expr.ScalarFunction.OR;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Result;
import io.stowage.model.type.DataType;
import io.stowage.sql.rewrite.column.DropUnusedColumns;
import io.stowage.sql.rewrite.draft.Drafting;
import io.stowage.sql.rewrite.draft.Finishing;
import io.stowage.sql.rewrite.draft.Node;
import io.stowage.sql.rewrite.draft.Renaming;
import io.stowage.sql.rewrite.scalar.ColumnSet;
import io.stowage.sql.rewrite.scalar.Implications;
import io.stowage.sql.rewrite.scalar.Simplifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Rewrites the plans of a query, readers before what they read, so that a shared subplan computes
 * only the rows and columns that some reader wants.
 */
final class SharedPlans {
  private static final int ROOT = Integer.MAX_VALUE;

  private final Query query;
  private final UnaryOperator<Node> rules;
  private final Drafting drafting;

  /** A shared subplan's draft ends in a Result that lists its outputs. */
  private final SortedMap<Integer, Node> drafts = new TreeMap<>();

  /** For each shared subplan, the position that each of those outputs had at first. */
  private final Map<Integer, List<Integer>> positions = new HashMap<>();

  SharedPlans(Query query, UnaryOperator<Node> rules) {
    this.query = query;
    this.rules = rules;
    this.drafting = new Drafting(query);
  }

  Query rewrite() {
    drafts.put(ROOT, rules.apply(drafting.draft(query.root())));
    query.shared().reversed().forEach(this::rewriteShared);
    SortedMap<Integer, LogicalPlan> shared = new TreeMap<>();
    drafts.headMap(ROOT).forEach((id, _) -> shared.put(id, finish(id, shared).input()));
    return new Query(shared, finish(ROOT, shared));
  }

  private void rewriteShared(int id, LogicalPlan plan) {
    List<Column> outputs = plan.columns();
    List<Expr> wishes = readers(id).stream().map(reader -> reader.wish(outputs)).toList();
    if (wishes.isEmpty()) {
      return;
    }
    List<Expr> filter = Simplifier.condition(new Call(OR, wishes, DataType.BOOLEAN)).conjuncts();
    if (!filter.isEmpty()) {
      drafts.replaceAll(
          (_, draft) ->
              DropUnusedColumns.apply(draft.bottomUp(node -> without(filter, id, outputs, node))));
    }
    List<Integer> read =
        readers(id).stream()
            .flatMap(reader -> reader.scan().positions().stream())
            .distinct()
            .sorted()
            .toList();
    Result result = new Result(List.of(), read.stream().map(outputs::get).toList(), List.of());
    positions.put(id, read);
    drafts.put(id, rules.apply(Node.of(result, List.of(drafting.draft(plan).filtered(filter)))));
  }

  /** Removes from a reader's filter the conjuncts that the shared subplan now tests itself. */
  private static Node without(List<Expr> tested, int id, List<Column> outputs, Node node) {
    if (node.operator() instanceof Filter filter
        && node.input().operator() instanceof HeldScan scan
        && scan.held() == id) {
      Renaming toShared = toShared(scan, outputs);
      return node.input()
          .filtered(
              filter.condition().conjuncts().stream()
                  .filter(one -> !tested.contains(toShared.expr(one)))
                  .toList());
    }
    return node;
  }

  private List<Reader> readers(int id) {
    List<Reader> readers = new ArrayList<>();
    drafts.values().forEach(draft -> findReaders(id, draft, Literal.TRUE, readers));
    return readers;
  }

  private static void findReaders(int id, Node node, Expr above, List<Reader> readers) {
    if (node.operator() instanceof HeldScan scan && scan.held() == id) {
      readers.add(new Reader(scan, above));
    }
    Expr condition = node.operator() instanceof Filter filter ? filter.condition() : Literal.TRUE;
    node.inputs().forEach(input -> findReaders(id, input, condition, readers));
  }

  private LogicalPlan finish(int id, Map<Integer, LogicalPlan> finished) {
    return Finishing.plan(
        at(drafts, id)
            .bottomUp(
                node ->
                    node.operator() instanceof HeldScan scan
                        ? node.with(repositioned(scan, finished))
                        : node));
  }

  private HeldScan repositioned(HeldScan scan, Map<Integer, LogicalPlan> finished) {
    List<Integer> before = at(positions, scan.held());
    List<Column> outputs = at(drafts, scan.held()).columns();
    List<Column> now = at(finished, scan.held()).columns();
    return new HeldScan(
        scan.held(),
        scan.columns(),
        scan.positions().stream().map(p -> now.indexOf(outputs.get(before.indexOf(p)))).toList());
  }

  private static Renaming toShared(HeldScan scan, List<Column> outputs) {
    return Renaming.between(scan.columns(), scan.positions().stream().map(outputs::get).toList());
  }

  private static <T> T at(Map<Integer, T> byPlan, int id) {
    return Objects.requireNonNull(byPlan.get(id));
  }

  /** A scan of a shared subplan, and the filter directly above it. */
  private record Reader(HeldScan scan, Expr filter) {
    /** What holds for every row that this reader uses, in the shared subplan's columns. */
    Expr wish(List<Column> outputs) {
      return toShared(scan, outputs).expr(Implications.on(ColumnSet.of(scan.columns()), filter));
    }
  }
}
