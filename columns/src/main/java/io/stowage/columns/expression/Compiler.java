package io.stowage.columns.expression;

import static io.stowage.columns.expression.Comparison.EQUAL;
import static io.stowage.columns.expression.Comparison.GREATER;
import static io.stowage.columns.expression.Comparison.LESS;

import io.stowage.columns.function.Kernel;
import io.stowage.columns.function.Kernels;
import io.stowage.columns.number.Exacts;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Direction;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Compiles expressions that are evaluated together into trees of evaluators. Common subexpressions
 * are shared between them.
 */
final class Compiler {
  private static final Set<ScalarFunction> CALENDAR =
      EnumSet.of(ScalarFunction.ADD_MONTHS, ScalarFunction.EXTRACT, ScalarFunction.DATE_TRUNC);

  private static final Set<ScalarFunction> TESTS =
      EnumSet.of(
          ScalarFunction.AND,
          ScalarFunction.OR,
          ScalarFunction.NOT,
          ScalarFunction.IS_NULL,
          ScalarFunction.IS_NOT_NULL,
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS,
          ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.GREATER,
          ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.IN);

  private final List<Column> inputs;
  private final EvaluationBudget budget;

  /**
   * Whether a call may be evaluated through a lookup table over all the values that its column can
   * have.
   */
  private final boolean tabulates;

  private final Map<Call, Integer> occurrences = new HashMap<>();
  private final Map<Expr, Node> compiled = new HashMap<>();

  Compiler(List<? extends Expr> expressions, List<Column> inputs, EvaluationBudget budget) {
    this(expressions, inputs, budget, true);
  }

  private Compiler(
      List<? extends Expr> expressions,
      List<Column> inputs,
      EvaluationBudget budget,
      boolean tabulates) {
    this.budget = budget;
    this.inputs = inputs;
    this.tabulates = tabulates;
    expressions.forEach(this::countOccurrences);
  }

  Node node(Expr expr) {
    Node node = compiled.get(expr);
    if (node == null) {
      node =
          switch (expr) {
            case Column column -> new Node.Input(position(column));
            case Literal(Value value, DataType type) ->
                new Constant(_ -> Vector.of(type, List.of(value)));
            case Call call -> sparingly(call);
          };
      compiled.put(expr, node);
      budget.countNode();
    }
    return node;
  }

  /**
   * Compiles a predicate that selects the rows where it is {@code wanted}. A NULL is neither true
   * nor false.
   */
  Condition condition(Expr predicate, boolean wanted) {
    if (predicate instanceof Call call && dictionaryColumn(call).isEmpty()) {
      ScalarFunction function = call.function();
      if (function == ScalarFunction.NOT) {
        return condition(call.argument(0), !wanted);
      }
      if (function == ScalarFunction.AND || function == ScalarFunction.OR) {
        List<Condition> parts = call.arguments().stream().map(a -> condition(a, wanted)).toList();
        return (function == ScalarFunction.AND) == wanted
            ? Condition.all(parts)
            : Condition.any(parts);
      }
      if (isNullTest(call)) {
        return nullTest(call, wanted);
      }
    }
    Node node = node(predicate);
    if (node instanceof Comparison comparison) {
      return wanted ? comparison : comparison.negated();
    }
    return Condition.is(node, wanted);
  }

  /**
   * Compiles a call so that it is computed as seldom as possible: once if it is constant, once per
   * dictionary entry or day if it reads one such column, and once per batch if it occurs several
   * times.
   */
  private Node sparingly(Call call) {
    if (call.columns().findAny().isEmpty()) {
      return new Constant(call(call));
    }
    Node node =
        dictionaryColumn(call)
            .map(text -> perEntry(call, text))
            .or(() -> calendarColumn(call).map(date -> perDay(call, date)))
            .orElseGet(() -> call(call));
    return occurrences.getOrDefault(call, 0) > 1 ? new Node.Shared(node) : node;
  }

  private Node call(Call call) {
    return switch (call.function()) {
      case AND -> new Connective(arguments(call), 0);
      case OR -> new Connective(arguments(call), 1);
      case IS_NULL, IS_NOT_NULL -> NullTolerant.truthOf(nullTest(call, true));
      case EQUAL -> comparison(call, EQUAL);
      case NOT_EQUAL -> comparison(call, LESS | GREATER);
      case LESS -> comparison(call, LESS);
      case LESS_OR_EQUAL -> comparison(call, LESS | EQUAL);
      case GREATER -> comparison(call, GREATER);
      case GREATER_OR_EQUAL -> comparison(call, GREATER | EQUAL);
      case NOT_DISTINCT -> NullTolerant.notDistinct(comparand(call, 0), comparand(call, 1));
      case IN -> inList(call);
      case CASE -> caseOf(call.arguments());
      case COALESCE -> Choices.firstPresent(arguments(call));
      case GREATEST -> Choices.first(arguments(call), new Direction(true, false));
      case LEAST -> Choices.first(arguments(call), Direction.ASC);
      case ONLY_ROW -> NullTolerant.onlyRow(node(call.argument(0)), node(call.argument(1)));
      case KEY_HASH -> NullTolerant.keyHash(arguments(call));
      case ADD, SUBTRACT -> strict(withLiteralsAtScale(call));
      default -> strict(call);
    };
  }

  private Node strict(Call call) {
    return new StrictCall(Kernels.of(call), arguments(call), call.type(), isCheap(call));
  }

  private List<Node> arguments(Call call) {
    return call.arguments().stream().map(this::node).toList();
  }

  private Node comparison(Call call, int accepted) {
    return Comparison.of(comparand(call, 0), comparand(call, 1), accepted);
  }

  /** Compiles one side of a comparison, rescaled to the greater of the two sides' scales. */
  private Node comparand(Call call, int side) {
    Node node = node(call.argument(side));
    int scale = call.argument(side).type().scale();
    int other = call.argument(1 - side).type().scale();
    if (scale >= other) {
      return node;
    }
    Kernel rescale = in -> new Exacts(in.vector(0), scale).comparableAt(other);
    DataType type = DataType.decimal(DataType.MAX_PRECISION, other);
    Node rescaled = new StrictCall(rescale, List.of(node), type, true);
    return node instanceof Constant ? new Constant(rescaled) : rescaled;
  }

  private Condition nullTest(Call call, boolean wanted) {
    return Condition.isNull(
        node(call.argument(0)), (call.function() == ScalarFunction.IS_NULL) == wanted);
  }

  private Node inList(Call call) {
    List<Value> literals =
        call.arguments().stream().skip(1).map(member -> ((Literal) member).value()).toList();
    return new InList(node(call.argument(0)), call.argument(0).type(), literals);
  }

  /**
   * A filter may stop at a conjunct that is NULL. CASE must evaluate the next conjunct too, and
   * raise its errors.
   */
  private Condition whenClause(Expr predicate) {
    boolean connects =
        predicate instanceof Call call
            && EnumSet.of(ScalarFunction.AND, ScalarFunction.OR, ScalarFunction.NOT)
                .contains(call.function());
    return connects && !cannotFail(predicate)
        ? Condition.is(node(predicate), true)
        : condition(predicate, true);
  }

  private static boolean cannotFail(Expr expr) {
    return !(expr instanceof Call call)
        || (TESTS.contains(call.function())
            && call.arguments().stream().allMatch(Compiler::cannotFail));
  }

  private Node caseOf(List<Expr> arguments) {
    List<Condition> conditions = new ArrayList<>();
    List<Node> results = new ArrayList<>();
    for (int a = 0; a + 1 < arguments.size(); a += 2) {
      conditions.add(whenClause(arguments.get(a)));
      results.add(node(arguments.get(a + 1)));
    }
    results.add(node(arguments.getLast()));
    return Choices.firstTrue(conditions, results);
  }

  private Node perEntry(Call call, Column text) {
    return new PerEntry(
        position(text), new Compiler(List.of(call), List.of(text), budget, false).node(call));
  }

  private Node perDay(Call call, Column date) {
    return new PerDay(
        position(date), new Compiler(List.of(call), List.of(date), budget, false).node(call));
  }

  /** The one column that a call reads, if that is a DATE and the call needs the calendar. */
  private Optional<Column> calendarColumn(Call call) {
    return call.columns()
        .findFirst()
        .filter(first -> tabulates && first.type().equals(DataType.DATE))
        .filter(first -> needsCalendar(call) && call.columns().allMatch(first::equals));
  }

  private static boolean needsCalendar(Expr expr) {
    return expr instanceof Call call
        && (CALENDAR.contains(call.function())
            || call.type().equals(DataType.TEXT)
            || call.arguments().stream().anyMatch(Compiler::needsCalendar));
  }

  /** The one column that a call reads, if that is text and the call looks at its bytes. */
  private Optional<Column> dictionaryColumn(Call call) {
    return call.columns()
        .findFirst()
        .filter(first -> tabulates && first.type().equals(DataType.TEXT))
        .filter(first -> !isNullTest(call) && call.columns().allMatch(first::equals));
  }

  private int position(Column column) {
    for (int position = 0; position < inputs.size(); position++) {
      if (inputs.get(position).id() == column.id()) {
        return position;
      }
    }
    throw new IllegalArgumentException(column + " is not among " + inputs);
  }

  private void countOccurrences(Expr expr) {
    if (expr instanceof Call call && occurrences.merge(call, 1, Integer::sum) == 1) {
      call.arguments().forEach(this::countOccurrences);
    }
  }

  /**
   * Rescales literals at compile time, so that {@code 1 - discount} does not rescale its 1 in every
   * batch.
   */
  private static Call withLiteralsAtScale(Call sum) {
    int scale = Math.max(sum.argument(0).type().scale(), sum.argument(1).type().scale());
    UnaryOperator<Expr> rescale =
        term ->
            term instanceof Literal(Value.Exact(BigDecimal value), DataType _)
                    && value.setScale(scale).precision() <= DataType.MAX_PRECISION
                ? new Literal(
                    new Value.Exact(value.setScale(scale)),
                    DataType.decimal(DataType.MAX_PRECISION, scale))
                : term;
    return new Call(sum.function(), sum.arguments().stream().map(rescale).toList(), sum.type());
  }

  private static boolean isNullTest(Call call) {
    return call.function() == ScalarFunction.IS_NULL
        || call.function() == ScalarFunction.IS_NOT_NULL;
  }

  /** Whether the call is cheap for any argument values, which holds when no text is involved. */
  private static boolean isCheap(Call call) {
    return !call.type().equals(DataType.TEXT)
        && call.arguments().stream().noneMatch(a -> a.type().equals(DataType.TEXT));
  }
}
