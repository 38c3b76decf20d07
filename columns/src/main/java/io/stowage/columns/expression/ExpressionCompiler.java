package io.stowage.columns.expression;

import static io.stowage.columns.expression.ComparisonEvaluator.EQUAL;
import static io.stowage.columns.expression.ComparisonEvaluator.GREATER;
import static io.stowage.columns.expression.ComparisonEvaluator.LESS;

import io.stowage.columns.function.DecimalKernels;
import io.stowage.columns.function.FunctionDefinitions;
import io.stowage.columns.function.JsonFunctions;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles expressions that are evaluated together into trees of evaluators. Common subexpressions
 * are shared between them.
 */
final class ExpressionCompiler {
  private static final Set<ScalarFunction> CALENDAR =
      EnumSet.of(ScalarFunction.ADD_MONTHS, ScalarFunction.EXTRACT, ScalarFunction.DATE_TRUNC);

  private final List<? extends Expr> expressions;
  private @Nullable ExpressionCompiler withoutTables;
  private final List<Column> inputs;
  private final ExpressionBatchSizer budget;

  /**
   * Whether a call may be evaluated through a lookup table over all the values that its column can
   * have.
   */
  private final boolean usesLookupTables;

  private final Map<FunctionCall, Integer> occurrences = new HashMap<>();
  private final Map<Expr, ExpressionEvaluator> compiled = new HashMap<>();

  ExpressionCompiler(
      List<? extends Expr> expressions, List<Column> inputs, ExpressionBatchSizer budget) {
    this(expressions, inputs, budget, true);
  }

  private ExpressionCompiler(
      List<? extends Expr> expressions,
      List<Column> inputs,
      ExpressionBatchSizer budget,
      boolean tabulates) {
    this.budget = budget;
    this.inputs = inputs;
    this.expressions = expressions;
    this.usesLookupTables = tabulates;
    expressions.forEach(this::countOccurrences);
  }

  ExpressionEvaluator compile(Expr expr) {
    ExpressionEvaluator evaluator = compiled.get(expr);
    if (evaluator == null) {
      evaluator =
          switch (expr) {
            case Column column -> new ExpressionEvaluator.InputColumn(position(column));
            case Literal(Value value, DataType type) ->
                new ConstantEvaluator(_ -> Vector.of(type, List.of(value)));
            case FunctionCall call -> compileWithCaching(call);
          };
      compiled.put(expr, evaluator);
      budget.countNode();
    }
    return evaluator;
  }

  /**
   * Compiles a predicate that selects the rows where it is {@code wanted}. A NULL is neither true
   * nor false.
   */
  PredicateEvaluator condition(Expr predicate, boolean wanted) {
    if (predicate instanceof FunctionCall call && dictionaryColumn(call).isEmpty()) {
      ScalarFunction function = call.function();
      if (function == ScalarFunction.NOT) {
        return condition(call.argument(0), !wanted);
      }
      if (function == ScalarFunction.AND || function == ScalarFunction.OR) {
        Optional<ConstantTests> listed = ConstantTests.ofParts(call);
        if (listed.isPresent()) {
          // A row with a NULL is in no list, which is all that a filter for listed rows asks.
          return PredicateEvaluator.is(
              (function == ScalarFunction.OR) == wanted
                  ? lookedUp(call, listed.get())
                  : connective(call),
              wanted);
        }
        List<PredicateEvaluator> parts =
            call.arguments().stream().map(a -> condition(a, wanted)).toList();
        boolean needsAll = (function == ScalarFunction.AND) == wanted;
        PredicateEvaluator sparse =
            needsAll ? PredicateEvaluator.all(parts) : PredicateEvaluator.any(parts);
        return DenseEvaluation.suits(call.arguments())
            ? new DenseConnective(parts, needsAll, sparse)
            : sparse;
      }
      if (isNullTest(call)) {
        return nullTest(call, wanted);
      }
    }
    ExpressionEvaluator evaluator = compile(predicate);
    if (evaluator instanceof ComparisonEvaluator comparison) {
      return wanted ? comparison : comparison.negated();
    }
    return PredicateEvaluator.is(evaluator, wanted);
  }

  /**
   * Compiles a call so that it is computed as seldom as possible: once if it is constant, once per
   * dictionary entry or day if it reads one such column, and once per batch if it occurs several
   * times.
   */
  private ExpressionEvaluator compileWithCaching(FunctionCall call) {
    if (call.columns().findAny().isEmpty()) {
      return new ConstantEvaluator(call(call));
    }
    ExpressionEvaluator evaluator =
        dictionaryColumn(call)
            .map(text -> perEntry(call, text))
            .or(() -> calendarColumn(call).map(date -> perDay(call, date)))
            .orElseGet(() -> call(call));
    return occurrences.getOrDefault(call, 0) > 1
        ? new ExpressionEvaluator.CommonSubexpression(evaluator)
        : evaluator;
  }

  private ExpressionEvaluator call(FunctionCall call) {
    return switch (call.function()) {
      case AND, OR -> connective(call);
      case IS_NULL, IS_NOT_NULL -> NonStrictFunctionEvaluators.truthOf(nullTest(call, true));
      case EQUAL -> comparison(call, EQUAL);
      case NOT_EQUAL -> comparison(call, LESS | GREATER);
      case LESS -> comparison(call, LESS);
      case LESS_OR_EQUAL -> comparison(call, LESS | EQUAL);
      case GREATER -> comparison(call, GREATER);
      case GREATER_OR_EQUAL -> comparison(call, GREATER | EQUAL);
      case NOT_DISTINCT ->
          NonStrictFunctionEvaluators.notDistinct(
              compile(call.argument(0)), compile(call.argument(1)));
      case IN -> inList(call);
      case CASE -> caseOf(call.arguments());
      case COALESCE ->
          hasDenseBranches(call.arguments())
              ? ConditionalExpressionEvaluators.blendPresent(arguments(call))
              : ConditionalExpressionEvaluators.firstPresent(arguments(call));
      case GREATEST ->
          ConditionalExpressionEvaluators.first(arguments(call), new SortDirection(true, false));
      case LEAST -> ConditionalExpressionEvaluators.first(arguments(call), SortDirection.ASC);
      case ONLY_ROW ->
          NonStrictFunctionEvaluators.onlyRow(compile(call.argument(0)), compile(call.argument(1)));
      case KEY_HASH -> NonStrictFunctionEvaluators.keyHash(arguments(call));
      case ARRAY_OF -> NonStrictFunctionEvaluators.arrayOf(arguments(call));
      case ARRAY_MAP, ARRAY_ANY -> new ArrayLambdaEvaluator(call, this);
      case ROUND, CAST -> roundedQuotient(call).orElseGet(() -> strict(call));
      case ADD, SUBTRACT -> strict(withLiteralsAtScale(call));
      default -> strict(call);
    };
  }

  private ExpressionEvaluator connective(FunctionCall call) {
    ExpressionEvaluator inTurn =
        new AndOrEvaluator(
            arguments(call),
            call.function() == ScalarFunction.OR ? 1 : 0,
            hasDenseBranches(call.arguments()));
    return ConstantTests.ofParts(call)
        .map(
            tests ->
                ConditionalExpressionEvaluators.firstTrue(
                    List.of(
                        PredicateEvaluator.any(
                            tests.subjects().stream()
                                .map(subject -> PredicateEvaluator.isNull(compile(subject), true))
                                .toList())),
                    List.of(inTurn, lookedUp(call, tests))))
        .orElse(inTurn);
  }

  /** The value of an AND or OR of tests, for rows in which no subject is NULL. */
  private ExpressionEvaluator lookedUp(FunctionCall call, ConstantTests tests) {
    boolean ifListed = call.function() == ScalarFunction.OR;
    Function<EvaluationContext, int[]> truths =
        tests.lookup(this::compile, test -> (test >= 0) == ifListed ? 1 : 0);
    return context ->
        LongVector.truths(truths.apply(context), null, context.rows(), context.arena());
  }

  private ExpressionEvaluator strict(FunctionCall call) {
    return new StrictFunctionEvaluator(
        FunctionDefinitions.of(call.function()).kernelFor(call),
        arguments(call),
        call.type(),
        isCheap(call) && !call.function().mayFindNothing());
  }

  private Optional<ExpressionEvaluator> roundedQuotient(FunctionCall call) {
    return DecimalKernels.ofRoundedQuotient(call)
        .map(
            kernel ->
                new StrictFunctionEvaluator(
                    kernel, arguments((FunctionCall) call.argument(0)), call.type(), true));
  }

  private List<ExpressionEvaluator> arguments(FunctionCall call) {
    return JsonFunctions.checkedArguments(call).stream().map(this::compile).toList();
  }

  private ExpressionEvaluator comparison(FunctionCall call, int accepted) {
    return ComparisonEvaluator.of(compile(call.argument(0)), compile(call.argument(1)), accepted);
  }

  private PredicateEvaluator nullTest(FunctionCall call, boolean wanted) {
    return PredicateEvaluator.isNull(
        compile(call.argument(0)), (call.function() == ScalarFunction.IS_NULL) == wanted);
  }

  private ExpressionEvaluator inList(FunctionCall call) {
    List<Value> literals =
        call.arguments().stream().skip(1).map(member -> ((Literal) member).value()).toList();
    return new InListEvaluator(compile(call.argument(0)), call.argument(0).type(), literals);
  }

  /**
   * A filter may stop at a conjunct that is NULL. CASE must evaluate the next conjunct too, and
   * raise its errors.
   */
  private PredicateEvaluator whenClause(Expr predicate) {
    boolean connects =
        predicate instanceof FunctionCall call
            && EnumSet.of(ScalarFunction.AND, ScalarFunction.OR, ScalarFunction.NOT)
                .contains(call.function());
    return connects && !cannotFail(predicate)
        ? PredicateEvaluator.is(compile(predicate), true)
        : condition(predicate, true);
  }

  private static boolean cannotFail(Expr expr) {
    return !(expr instanceof FunctionCall call)
        || (PredicateEvaluator.TESTS.contains(call.function())
            && call.arguments().stream().allMatch(ExpressionCompiler::cannotFail));
  }

  private ExpressionEvaluator caseOf(List<Expr> arguments) {
    List<Expr> tests =
        IntStream.range(0, arguments.size() / 2).mapToObj(i -> arguments.get(2 * i)).toList();
    return ConstantTests.ofEqualities(tests)
        .map(constant -> caseByLookup(arguments, constant))
        .orElseGet(() -> caseInTurn(arguments));
  }

  private ExpressionEvaluator caseByLookup(List<Expr> arguments, ConstantTests tests) {
    Map<Expr, Integer> results = new LinkedHashMap<>();
    Function<EvaluationContext, int[]> choice =
        tests.lookup(
            this::compile,
            test ->
                results.computeIfAbsent(
                    test < 0 ? arguments.getLast() : arguments.get(2 * test + 1),
                    _ -> results.size()));
    return ConditionalExpressionEvaluators.chosenBy(
        choice, results.keySet().stream().map(this::compile).toList());
  }

  private ExpressionEvaluator caseInTurn(List<Expr> arguments) {
    List<PredicateEvaluator> conditions = new ArrayList<>();
    List<ExpressionEvaluator> results = new ArrayList<>();
    for (int a = 0; a + 1 < arguments.size(); a += 2) {
      conditions.add(whenClause(arguments.get(a)));
      results.add(compile(arguments.get(a + 1)));
    }
    results.add(compile(arguments.getLast()));
    return hasDenseBranches(arguments)
        ? ConditionalExpressionEvaluators.blendTrue(conditions, results)
        : ConditionalExpressionEvaluators.firstTrue(conditions, results);
  }

  /** The first argument is evaluated for all rows anyway. */
  private static boolean hasDenseBranches(List<Expr> arguments) {
    return DenseEvaluation.suits(arguments.subList(1, arguments.size()));
  }

  private ExpressionEvaluator perEntry(FunctionCall call, Column text) {
    if (withoutTables == null) {
      withoutTables = new ExpressionCompiler(expressions, inputs, budget, false);
    }
    return new DictionaryAwareEvaluator(
        position(text),
        text.type(),
        new ExpressionCompiler(List.of(call), List.of(text), budget, false).compile(call),
        withoutTables.compile(call));
  }

  private ExpressionEvaluator perDay(FunctionCall call, Column date) {
    return new DateLookupTableEvaluator(
        position(date),
        new ExpressionCompiler(List.of(call), List.of(date), budget, false).compile(call));
  }

  /** The one column that a call reads, if that is a DATE and the call needs the calendar. */
  private Optional<Column> calendarColumn(FunctionCall call) {
    return call.columns()
        .findFirst()
        .filter(first -> usesLookupTables && first.type().equals(DataType.DATE))
        .filter(first -> needsCalendar(call) && call.columns().allMatch(first::equals));
  }

  private static boolean needsCalendar(Expr expr) {
    return expr instanceof FunctionCall call
        && (CALENDAR.contains(call.function())
            || call.type().isByteString()
            || call.arguments().stream().anyMatch(ExpressionCompiler::needsCalendar));
  }

  /** The one column that a call reads, if that is text and the call looks at its bytes. */
  private Optional<Column> dictionaryColumn(FunctionCall call) {
    return call.columns()
        .findFirst()
        .filter(first -> usesLookupTables && first.type().isByteString())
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
    if (expr instanceof FunctionCall call && occurrences.merge(call, 1, Integer::sum) == 1) {
      JsonFunctions.checkedArguments(call).forEach(this::countOccurrences);
    }
  }

  /**
   * Rescales literals at compile time, so that {@code 1 - discount} does not rescale its 1 in every
   * batch.
   */
  private static FunctionCall withLiteralsAtScale(FunctionCall sum) {
    int scale = Math.max(sum.argument(0).type().scale(), sum.argument(1).type().scale());
    UnaryOperator<Expr> rescale =
        term ->
            term instanceof Literal(Value.Exact(BigDecimal value), DataType _)
                    && value.scale() < scale
                ? new Literal(new Value.Exact(value.setScale(scale)), NumericType.PLAIN)
                : term;
    return new FunctionCall(
        sum.function(), sum.arguments().stream().map(rescale).toList(), sum.type());
  }

  private static boolean isNullTest(FunctionCall call) {
    return call.function() == ScalarFunction.IS_NULL
        || call.function() == ScalarFunction.IS_NOT_NULL;
  }

  /** Whether the call is cheap for any argument values, which holds when no text is involved. */
  private static boolean isCheap(FunctionCall call) {
    return !call.type().isByteString()
        && call.arguments().stream().noneMatch(a -> a.type().isByteString());
  }
}
