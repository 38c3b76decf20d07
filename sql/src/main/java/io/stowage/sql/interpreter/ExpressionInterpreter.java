package io.stowage.sql.interpreter;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.ScalarFunctionResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Compiles the expressions of one scope into closures.
 *
 * @param deferred takes the aggregates, window functions and set-returning functions, in the
 *     clauses that allow them
 */
record ExpressionInterpreter(
    InterpreterContext context,
    ColumnScope scope,
    BiFunction<QueryExpression, ColumnScope, VirtualTable> queries,
    Optional<DeferredCalls> deferred) {

  InterpretedExpression compile(ExpressionSyntax expression) {
    RowSizeAndCancellationGuard.checkCancelled();
    Supplier<InterpretedExpression> compilation =
        () -> expression.token().locateErrors(() -> compileNode(expression));
    if (deferred.isEmpty()) {
      return compilation.get();
    }
    int sets = deferred.get().setCount();
    InterpretedExpression compiled = deferred.get().grouping().compile(expression, compilation);
    boolean isChoice =
        expression instanceof ExpressionSyntax.Case
            || (expression instanceof ExpressionSyntax.FunctionCall call
                && call.name().equals("coalesce"));
    // It would also multiply the rows that do not choose it.
    if (isChoice && deferred.get().setCount() > sets) {
      throw expression.token().unsupported("a set-returning function in CASE or COALESCE");
    }
    return compiled;
  }

  List<InterpretedExpression> compile(List<ExpressionSyntax> expressions) {
    List<InterpretedExpression> compiled = new ArrayList<>();
    for (ExpressionSyntax expression : expressions) {
      compiled.add(compile(expression));
    }
    return compiled;
  }

  InterpretedExpression condition(ExpressionSyntax expression) {
    return expression.token().locateErrors(() -> types().condition(compile(expression)));
  }

  /** The same, for another scope and a clause without aggregates. */
  ExpressionInterpreter in(ColumnScope other) {
    return new ExpressionInterpreter(context, other, queries, Optional.empty());
  }

  ExpressionInterpreter deferringTo(DeferredCalls calls) {
    return new ExpressionInterpreter(context, scope, queries, Optional.of(calls));
  }

  PgTypeCoercion types() {
    return new PgTypeCoercion(context.database());
  }

  PredicateInterpreter predicates() {
    return new PredicateInterpreter(context);
  }

  ArrayFunctionInterpreter arrays() {
    return new ArrayFunctionInterpreter(types());
  }

  private InterpretedExpression compileNode(ExpressionSyntax expression) {
    SqlToken token = expression.token();
    return switch (expression) {
      case ExpressionSyntax.Constant _ -> constant(token);
      case ExpressionSyntax.ColumnName column -> scope.resolve(column.parts()).read(context, token);
      case ExpressionSyntax.Operation operation ->
          operation(operation.function(), compile(operation.operands()));
      case ExpressionSyntax.FunctionCall call -> call(call);
      case ExpressionSyntax.Cast cast ->
          types().cast(compile(cast.operand()), PgType.of(cast.type()));
      case ExpressionSyntax.PgCast(_, ExpressionSyntax.ArrayOfList list, PgType type)
          when type.isArray() && !list.elements().isEmpty() ->
          arrays()
              .of(
                  compile(list.elements()).stream()
                      .map(element -> types().cast(element, type.element()))
                      .toList());
      case ExpressionSyntax.PgCast cast -> types().cast(compile(cast.operand()), cast.type());
      case ExpressionSyntax.Case choice -> choice(choice);
      case ExpressionSyntax.Between between -> between(between);
      case ExpressionSyntax.Comparison(
              _,
              _,
              ExpressionSyntax.Row _,
              ExpressionSyntax.NestedQuery _) ->
          throw token.unsupported("comparing a row with a subquery of the catalogs");
      case ExpressionSyntax.Comparison comparison ->
          predicates()
              .compare(comparison.operator(), row(comparison.left()), row(comparison.right()));
      case ExpressionSyntax.AnyOfList any -> anyOfList(any);
      case ExpressionSyntax.AnyOfArray any ->
          predicates().anyOfArray(any.operator(), compile(any.left()), compile(any.array()));
      case ExpressionSyntax.AnyOfQuery any ->
          predicates().anyOfQuery(any.operator(), row(any.left()), subquery(any.query()));
      case ExpressionSyntax.Exists exists -> {
        VirtualTable query = subquery(exists.query());
        yield InterpretedExpression.predicate(() -> Value.of(!query.rows().get().isEmpty()));
      }
      case ExpressionSyntax.NestedQuery query -> scalar(oneColumn(query));
      case ExpressionSyntax.ArrayOfList array -> arrays().of(compile(array.elements()));
      case ExpressionSyntax.ArrayOfQuery array -> {
        ArrayFunctionInterpreter.ValueSet column = oneColumn(array.query());
        yield ArrayFunctionInterpreter.collected(column.type(), column.values());
      }
      case ExpressionSyntax.Subscript subscript ->
          arrays().subscript(compile(subscript.array()), compile(subscript.index()));
      case ExpressionSyntax.FieldSelection field -> arrays().field(compile(field.row()), token);
      case ExpressionSyntax.Row _ -> throw token.unsupported("a row as a value");
      case ExpressionSyntax.Default _ -> throw token.syntaxError();
      case ExpressionSyntax.TryCast _, ExpressionSyntax.WholeRow _ ->
          throw token.unsupported("this in a query of the catalogs");
    };
  }

  private InterpretedExpression constant(SqlToken token) {
    return switch (token.kind()) {
      case NUMBER -> InterpretedExpression.of(LiteralTyping.number(token.value()));
      case STRING ->
          new InterpretedExpression(
              PgBaseType.UNKNOWN.type(),
              Suppliers.ofInstance(PgValues.of(token.value())),
              true,
              context.session().readings().listenerFor(token).orElse(_ -> {}));
      case PARAMETER -> context.parameter(token);
      case WORD ->
          token.is("null")
              ? InterpretedExpression.NULL
              : InterpretedExpression.of(token.is("true") ? Literal.TRUE : Literal.FALSE);
      case QUOTED_NAME, SYMBOL, END -> throw token.syntaxError();
    };
  }

  private InterpretedExpression operation(String operator, List<InterpretedExpression> operands) {
    InterpretedExpression first = operands.getFirst();
    return switch (operator) {
      case "and" -> predicates().connective(Value.FALSE, operands);
      case "or" -> predicates().connective(Value.TRUE, operands);
      case "not" ->
          types()
              .condition(first)
              .map(PgBaseType.BOOL.type(), truth -> Value.of(truth.equals(Value.FALSE)));
      case "||" ->
          operands.stream().anyMatch(operand -> operand.type().isArray())
              ? arrays().concatenate(operands)
              : KernelCall.of(operator, withNames(operands));
      default -> KernelCall.of(operator, operands);
    };
  }

  private InterpretedExpression call(ExpressionSyntax.FunctionCall call) {
    if (call.name().equals("grouping")) {
      throw call.token().unsupported("a query of the catalogs with grouping sets");
    }
    if (DeferredCalls.takes(call)) {
      return deferred
          .orElseThrow(() -> call.token().unsupported(call.name() + " in this clause"))
          .add(call, this);
    }
    List<InterpretedExpression> arguments = compile(call.arguments());
    return context.database().functions(call.name()).stream()
        .filter(function -> function.parameters().size() == arguments.size())
        .findFirst()
        .map(function -> call(function, arguments))
        .or(() -> arrays().call(call.name(), arguments))
        .orElseGet(() -> ordinaryCall(call.token(), arguments));
  }

  private InterpretedExpression call(
      VirtualFunction function, List<InterpretedExpression> arguments) {
    List<InterpretedExpression> cast =
        IntStream.range(0, arguments.size())
            .mapToObj(i -> types().cast(arguments.get(i), function.parameters().get(i)))
            .toList();
    return new InterpretedExpression(
        function.result(), () -> function.body().apply(InterpretedExpression.values(cast)));
  }

  private InterpretedExpression ordinaryCall(SqlToken name, List<InterpretedExpression> arguments) {
    // These two keep the type of their arguments, which the kernels may not know.
    if (name.is("coalesce") && !arguments.isEmpty()) {
      return coalesce(types().unify(arguments));
    }
    if (name.is("nullif")
        && arguments.size() == 2
        && !arguments.stream().allMatch(value -> PgTypeCoercion.isNumber(value.type()))) {
      InterpretedExpression first = types().typed(arguments.getFirst());
      InterpretedExpression equal = predicates().compare("=", first, arguments.getLast());
      return first.map(first.type(), value -> equal.isTrue() ? Value.NULL : value);
    }
    if (ScalarFunctionResolver.exists(name.value())) {
      return KernelCall.of(name.value(), withNames(arguments));
    }
    BoundExpression value =
        context
            .session()
            .sessionValue(name.value())
            .orElseThrow(() -> ScalarFunctionResolver.missing(name));
    return KernelCall.of(List.of(), _ -> value);
  }

  static InterpretedExpression coalesce(List<InterpretedExpression> values) {
    return new InterpretedExpression(
        values.getFirst().type(),
        () ->
            values.stream()
                .map(InterpretedExpression::value)
                .filter(value -> !(value instanceof Value.Null))
                .findFirst()
                .orElse(Value.NULL));
  }

  /** The values, with those of types such as regclass turned into their names. */
  private List<InterpretedExpression> withNames(List<InterpretedExpression> values) {
    return values.stream()
        .map(value -> types().cast(value, PgTypeCoercion.named(value.type())))
        .toList();
  }

  private InterpretedExpression choice(ExpressionSyntax.Case choice) {
    Optional<InterpretedExpression> subject = choice.subject().map(this::compile);
    List<InterpretedExpression> conditions =
        compile(choice.when()).stream()
            .map(when -> subject.map(value -> predicates().compare("=", value, when)).orElse(when))
            .map(types()::condition)
            .toList();
    List<InterpretedExpression> written = compile(choice.then());
    written.add(choice.otherwise().map(this::compile).orElse(InterpretedExpression.NULL));
    List<InterpretedExpression> results = types().unify(written);
    return new InterpretedExpression(
        results.getFirst().type(),
        () -> {
          int branch = 0;
          while (branch < conditions.size() && !conditions.get(branch).isTrue()) {
            branch++;
          }
          return results.get(branch).value();
        });
  }

  private InterpretedExpression between(ExpressionSyntax.Between between) {
    if (between.symmetric()) {
      throw between.token().unsupported("SYMMETRIC in a query of the catalogs");
    }
    InterpretedExpression value = compile(between.value());
    return operation(
        "and",
        List.of(
            predicates().compare(">=", value, compile(between.low())),
            predicates().compare("<=", value, compile(between.high()))));
  }

  private InterpretedExpression anyOfList(ExpressionSyntax.AnyOfList any) {
    List<InterpretedExpression> left = row(any.left());
    List<List<InterpretedExpression>> candidates =
        any.candidates().stream().map(this::row).toList();
    // As in a job, several constants beside a REAL are REALs.
    boolean areReals =
        left.size() == 1
            && left.getFirst().type().is(PgBaseType.FLOAT4)
            && candidates.stream()
                    .flatMap(List::stream)
                    .filter(InterpretedExpression::isConstant)
                    .count()
                > 1;
    return operation(
        "or",
        candidates.stream()
            .map(
                candidate ->
                    areReals && candidate.size() == 1 && candidate.getFirst().isConstant()
                        ? List.of(
                            types().unify(List.of(left.getFirst(), candidate.getFirst())).getLast())
                        : candidate)
            .map(candidate -> predicates().compare(any.operator(), left, candidate))
            .toList());
  }

  private List<InterpretedExpression> row(ExpressionSyntax written) {
    return compile(written instanceof ExpressionSyntax.Row row ? row.fields() : List.of(written));
  }

  private VirtualTable subquery(ExpressionSyntax.NestedQuery query) {
    return queries.apply(query.query(), scope);
  }

  private ArrayFunctionInterpreter.ValueSet oneColumn(ExpressionSyntax.NestedQuery written) {
    VirtualTable query = subquery(written);
    if (query.columns().size() != 1) {
      throw written.token().error(SqlState.SYNTAX_ERROR, "the subquery must have one column");
    }
    return new ArrayFunctionInterpreter.ValueSet(
        query.columns().getFirst().type(),
        () -> Lists.transform(query.rows().get(), List::getFirst));
  }

  private static InterpretedExpression scalar(ArrayFunctionInterpreter.ValueSet column) {
    return new InterpretedExpression(
        column.type(),
        () -> {
          List<Value> values = column.values().get();
          if (values.size() > 1) {
            throw new StowageException(
                SqlState.CARDINALITY_VIOLATION,
                "a subquery that is used as a value has several rows");
          }
          return values.isEmpty() ? Value.NULL : values.getFirst();
        });
  }
}
