package io.stowage.sql.interpreter;

import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.analyzer.UntypedReadings;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.syntax.QueryExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Answers a query of a {@link VirtualDatabase} on the calling thread.
 *
 * <p>Clients ask about the catalogs with arrays, OID types, recursive queries and functions that
 * look things up, none of which a job's plan can hold. So the query's syntax tree is compiled into
 * closures here, over tables that are small enough for nested loops ({@link JoinTree}). Ordinary
 * functions and casts are not defined again: they are those of jobs ({@link KernelCall}).
 *
 * @param session gives the time and the user
 */
public record QueryInterpreter(VirtualDatabase database, BindingEnvironment session) {
  /** Nothing is read from the database until the result's rows are asked for. */
  public VirtualTable compile(QueryExpression query, List<ParameterValue> parameters) {
    PgTypeCoercion types = new PgTypeCoercion(database);
    return forClient(query, parameters.stream().map(value -> parameter(value, types)).toList());
  }

  /**
   * The first row of a query, as the texts of parameters of these types. A text is left for its
   * parameter to read, and a number for a NUMERIC keeps all its digits.
   */
  public List<Optional<String>> arguments(QueryExpression query, List<PgType> parameters) {
    PgTypeCoercion types = new PgTypeCoercion(database);
    VirtualTable result = forClient(query, List.of());
    List<Optional<String>> texts = new ArrayList<>();
    for (Value value : result.rows().get().stream().findFirst().orElse(List.of())) {
      PgType from = result.columns().get(texts.size()).type();
      PgType to = texts.size() < parameters.size() ? parameters.get(texts.size()) : from;
      var given = new InterpretedExpression(from, () -> value);
      InterpretedExpression argument =
          value instanceof Value.Null
                  || from.is(PgBaseType.TEXT)
                  || (to.base() == PgBaseType.NUMERIC
                      && !from.element().dataType().isFloatingPoint())
                  || to.base().compareTo(PgBaseType.OID) >= 0
              ? given
              : types.cast(given, to.withModifier(PgType.NO_MODIFIER));
      texts.add(PgValues.text(argument.type(), argument.value()));
    }
    return texts;
  }

  /** Infers the types of the parameters that the client has not declared, and of the result. */
  public StatementDescription describe(QueryExpression query, List<Optional<DataType>> declared) {
    Map<Integer, PgType> inferred = new HashMap<>();
    List<InterpretedExpression> parameters = new ArrayList<>();
    for (Optional<DataType> type : declared) {
      int index = parameters.size();
      type.ifPresent(known -> inferred.put(index, PgType.of(known)));
      parameters.add(
          new InterpretedExpression(
              type.map(PgType::of).orElse(PgBaseType.UNKNOWN.type()),
              () -> Value.NULL,
              true,
              found -> inferred.putIfAbsent(index, found)));
    }
    var noting =
        new BindingEnvironment(
            session.tables(), List.of(), session.now(), session.user(), new UntypedReadings(true));
    List<ResultColumn> result =
        new QueryInterpreter(database, noting).forClient(query, parameters).columns();
    return new StatementDescription(
        IntStream.range(0, declared.size())
            .mapToObj(i -> inferred.getOrDefault(i, PgBaseType.TEXT.type()))
            .toList(),
        Optional.of(result),
        noting.readings().instants());
  }

  /** Values of types such as regclass are sent as text, by their names. */
  private VirtualTable forClient(QueryExpression query, List<InterpretedExpression> parameters) {
    var queries =
        new QueryExpressionInterpreter(new InterpreterContext(database, session, parameters));
    VirtualTable result = queries.compile(query, ColumnScope.EMPTY);
    return queries.cast(
        result,
        result.columns().stream()
            .map(column -> new ResultColumn(column.name(), PgTypeCoercion.named(column.type())))
            .toList());
  }

  private static InterpretedExpression parameter(ParameterValue value, PgTypeCoercion types) {
    return switch (value) {
      case ParameterValue.Typed(Literal literal) -> InterpretedExpression.of(literal);
      case ParameterValue.Untyped(Optional<String> text) ->
          InterpretedExpression.constant(PgBaseType.UNKNOWN.type(), PgValues.of(text));
      case ParameterValue.Described(PgType _, String text) ->
          parameter(new ParameterValue.Untyped(Optional.of(text)), types);
      case ParameterValue.Text(String text) -> InterpretedExpression.of(Literal.text(text));
      case ParameterValue.Padded(String text) ->
          types.cast(InterpretedExpression.of(Literal.text(text)), PgBaseType.BPCHAR.type());
      case ParameterValue.TypedArray(PgType type, String text) ->
          types.cast(InterpretedExpression.of(Literal.text(text)), type);
    };
  }
}
