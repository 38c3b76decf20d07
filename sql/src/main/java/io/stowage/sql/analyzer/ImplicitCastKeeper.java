package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.table.Field;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.ExpressionSyntax.AnyOfArray;
import io.stowage.sql.syntax.ExpressionSyntax.AnyOfList;
import io.stowage.sql.syntax.ExpressionSyntax.ArrayOfList;
import io.stowage.sql.syntax.ExpressionSyntax.Between;
import io.stowage.sql.syntax.ExpressionSyntax.Case;
import io.stowage.sql.syntax.ExpressionSyntax.Cast;
import io.stowage.sql.syntax.ExpressionSyntax.Comparison;
import io.stowage.sql.syntax.ExpressionSyntax.FunctionCall;
import io.stowage.sql.syntax.ExpressionSyntax.Operation;
import io.stowage.sql.syntax.ExpressionSyntax.PgCast;
import io.stowage.sql.syntax.ExpressionSyntax.Row;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a constraint's expression as it was bound for the former types of its columns: a tree in
 * which strings have their types and implicit casts are explicit. As in PostgreSQL, only its
 * operators are then chosen again for the new types.
 *
 * <pre>
 *   declared for   written            bound
 *   real           v &lt;&gt; '0.1'         v &lt;&gt; '0.1'::real
 *   numeric        v / 2 &gt; 1          v / 2::numeric &gt; 1::numeric
 *   varchar        v &gt;= '10'          v::text &gt;= '10'::text
 *   char(3)        v IN ('a', 'b')    v = ANY (ARRAY['a'::bpchar, 'b'::bpchar])
 * </pre>
 *
 * @param scope the columns, with the types that they had
 * @param changed those of them that then got another. A part that reads none is left as it is.
 */
record ImplicitCastKeeper(BindingEnvironment environment, NameScope scope, Set<Column> changed) {
  private static final Set<String> COMPARISONS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "is not distinct from", "nullif");
  private static final Set<String> ARITHMETIC =
      Set.of("+", "-", "*", "/", "%", "^", "mod", "div", "power");

  /** These take a REAL as a double, and also an integer unless an operand is a NUMERIC. */
  private static final Set<String> OF_DOUBLES =
      Set.of(
          "^", "power", "pow", "sqrt", "exp", "ln", "log10", "round", "trunc", "floor", "ceil",
          "ceiling", "sign");

  /** These take operands of any type as they are. */
  private static final Set<String> OF_ANY = Set.of("concat", "concat_ws", "format");

  /** Unlike other operators, these have no forms for integers of two widths. */
  private static final Set<String> REMAINDERS = Set.of("%", "mod");

  /** These convert their operands to the type of their result. */
  private static final Set<String> CHOICES = Set.of("coalesce", "greatest", "least");

  static ExpressionSyntax apply(
      BindingEnvironment environment,
      TableConstraint constraint,
      List<Field> fields,
      ExpressionSyntax written) {
    List<List<DataType>> history = new ArrayList<>(constraint.formerTypes());
    history.add(constraint.fields().stream().map(field -> fields.get(field).type()).toList());
    ExpressionSyntax tree = written;
    for (int step = 0; step + 1 < history.size(); step++) {
      List<Field> before = new ArrayList<>(fields);
      Set<Column> changed = new HashSet<>();
      for (int i = 0; i < constraint.fields().size(); i++) {
        int field = constraint.fields().get(i);
        DataType type = history.get(step).get(i);
        before.set(field, new Field(fields.get(field).name(), type));
        if (!type.equals(history.get(step + 1).get(i))) {
          changed.add(columnAt(before, field));
        }
      }
      List<Column> row =
          IntStream.range(0, before.size()).mapToObj(field -> columnAt(before, field)).toList();
      NameScope scope = StoredExpressionBinder.scopeOf(constraint, before, row);
      tree = new ImplicitCastKeeper(environment, scope, changed).bound(tree);
    }
    return tree;
  }

  private static Column columnAt(List<Field> fields, int position) {
    return new Column(position, fields.get(position).name(), fields.get(position).type());
  }

  private ExpressionSyntax bound(ExpressionSyntax node) {
    if (!readsChanged(node)) {
      return node;
    }
    return switch (node) {
      case Operation it ->
          new Operation(it.token(), it.function(), operands(it, it.function(), it.operands()));
      case FunctionCall it ->
          FunctionCall.scalar(it.token(), operands(it, it.name(), it.arguments()));
      case Comparison it -> comparison(it);
      case Between it -> bound(expanded(it));
      case AnyOfList it -> anyOfList(it);
      case AnyOfArray it -> {
        List<ExpressionSyntax> pair = operands(it, it.operator(), List.of(it.left(), it.array()));
        yield new AnyOfArray(it.token(), it.operator(), pair.getFirst(), pair.getLast());
      }
      case Case it -> choice(it);
      case ArrayOfList it -> new ArrayOfList(it.token(), unified(it, it.elements()));
      case Cast it when changesNothing(it) -> bound(it.operand());
      case Cast it -> new Cast(it.token(), bound(it.operand()), it.type());
      case PgCast it -> new PgCast(it.token(), bound(it.operand()), it.type());
      case ExpressionSyntax.TryCast it ->
          new ExpressionSyntax.TryCast(it.token(), bound(it.operand()), it.type());
      case ExpressionSyntax.Subscript it ->
          new ExpressionSyntax.Subscript(it.token(), bound(it.array()), bound(it.index()));
      case ExpressionSyntax.Constant _,
          ExpressionSyntax.ColumnName _,
          ExpressionSyntax.Default _,
          Row _,
          ExpressionSyntax.WholeRow _,
          ExpressionSyntax.FieldSelection _,
          ExpressionSyntax.ArrayOfQuery _,
          ExpressionSyntax.AnyOfQuery _,
          ExpressionSyntax.Exists _,
          ExpressionSyntax.NestedQuery _ ->
          node;
    };
  }

  /** PostgreSQL does not store such a cast, so a later type is not converted by it. */
  private boolean changesNothing(Cast cast) {
    return valueOf(cast.operand()).orElse(null) instanceof BoundExpression.Typed typed
        && typed.expr().type().equals(cast.type());
  }

  private Comparison comparison(Comparison it) {
    if (it.left() instanceof Row left && it.right() instanceof Row right) {
      List<Comparison> pairs =
          IntStream.range(0, left.fields().size())
              .mapToObj(
                  i ->
                      comparison(
                          new Comparison(
                              it.token(),
                              it.operator(),
                              left.fields().get(i),
                              right.fields().get(i))))
              .toList();
      return new Comparison(
          it.token(),
          it.operator(),
          new Row(left.token(), pairs.stream().map(Comparison::left).toList()),
          new Row(right.token(), pairs.stream().map(Comparison::right).toList()));
    }
    List<ExpressionSyntax> pair = operands(it, it.operator(), List.of(it.left(), it.right()));
    return new Comparison(it.token(), it.operator(), pair.getFirst(), pair.getLast());
  }

  private static ExpressionSyntax expanded(Between it) {
    ExpressionSyntax forward = within(it, it.low(), it.high());
    return it.symmetric()
        ? new Operation(it.token(), "or", List.of(forward, within(it, it.high(), it.low())))
        : forward;
  }

  private static ExpressionSyntax within(Between it, ExpressionSyntax low, ExpressionSyntax high) {
    return new Operation(
        it.token(),
        "and",
        List.of(
            new Comparison(it.token(), ">=", it.value(), low),
            new Comparison(it.token(), "<=", it.value(), high)));
  }

  /** The list has found its common type with the old column, and must not look for another. */
  private ExpressionSyntax anyOfList(AnyOfList it) {
    List<Comparison> tests =
        inCommonType(it).stream()
            .map(each -> comparison(new Comparison(it.token(), it.operator(), it.left(), each)))
            .toList();
    ExpressionSyntax left = tests.getFirst().left();
    return tests.stream()
            .allMatch(
                test ->
                    test.left().equals(left)
                        && !(left instanceof Row)
                        && typeOf(test.right()).equals(typeOf(tests.getFirst().right())))
        ? new AnyOfArray(
            it.token(),
            it.operator(),
            left,
            new ArrayOfList(it.token(), tests.stream().map(Comparison::right).toList()))
        : new Operation(it.token(), "or", List.copyOf(tests));
  }

  private List<ExpressionSyntax> inCommonType(AnyOfList it) {
    if (it.left() instanceof Row) {
      return it.candidates();
    }
    ExpressionBinder binder = binder(new UntypedReadings(false));
    List<BoundExpression> common =
        TypeCoercion.inList(
            binder.bind(it.left()), binder.bind(it.candidates()), BoundExpression::isConstant);
    return IntStream.range(0, common.size())
        .mapToObj(
            i ->
                converted(
                    it.candidates().get(i), typeOf(it.candidates().get(i)), typeOf(common.get(i))))
        .toList();
  }

  private ExpressionSyntax choice(Case it) {
    List<ExpressionSyntax> tests =
        it.when().stream()
            .map(
                when ->
                    it.subject()
                        .<ExpressionSyntax>map(
                            value -> new Comparison(it.token(), "=", value, when))
                        .orElse(when))
            .map(this::bound)
            .toList();
    List<ExpressionSyntax> results =
        unified(it, Stream.concat(it.then().stream(), it.otherwise().stream()).toList());
    return new Case(
        it.token(),
        Optional.empty(),
        tests,
        results.subList(0, tests.size()),
        it.otherwise().map(_ -> results.getLast()));
  }

  /** The operands of a node that chooses among them, each in their common type. */
  private List<ExpressionSyntax> unified(ExpressionSyntax node, List<ExpressionSyntax> operands) {
    Optional<DataType> common =
        typeOf(
            FunctionCall.scalar(node.token().synthetic(SqlToken.Kind.WORD, "coalesce"), operands));
    return operands.stream().map(each -> converted(bound(each), typeOf(each), common)).toList();
  }

  private List<ExpressionSyntax> operands(
      ExpressionSyntax node, String function, List<ExpressionSyntax> operands) {
    if (CHOICES.contains(function)) {
      return unified(node, operands);
    }
    var readings = new UntypedReadings(true);
    var _ = binder(readings).bind(node);
    List<DataType> types =
        operands.stream()
            .flatMap(each -> typeOf(each).stream())
            .map(
                type ->
                    node instanceof AnyOfArray && type instanceof ArrayType array
                        ? baseOf(array.element())
                        : type)
            .toList();
    List<ExpressionSyntax> result = new ArrayList<>();
    for (ExpressionSyntax operand : operands) {
      Optional<DataType> type = typeOf(operand);
      result.add(
          operand instanceof ExpressionSyntax.Constant(SqlToken string) && type.isEmpty()
              ? readings
                  .typeOf(string)
                  .<ExpressionSyntax>map(
                      read ->
                          new PgCast(
                              string,
                              operand,
                              read.is(PgBaseType.VARCHAR) ? PgBaseType.TEXT.type() : read))
                  .orElse(operand)
              : converted(
                  bound(operand), type, type.map(own -> operandType(function, own, types))));
    }
    return result;
  }

  /** The type in which PostgreSQL's function takes an operand, beside operands of these types. */
  private static DataType operandType(String function, DataType own, List<DataType> all) {
    if (OF_ANY.contains(function)) {
      return own;
    }
    if (REMAINDERS.contains(function) && all.stream().allMatch(DataType::isInteger)) {
      return Stream.of(DataType.BIGINT, DataType.INTEGER)
          .filter(all::contains)
          .findFirst()
          .orElse(own);
    }
    boolean compares = COMPARISONS.contains(function);
    if (own.equals(CharacterType.VARCHAR)) {
      return compares && all.contains(CharacterType.BPCHAR) ? CharacterType.BPCHAR : DataType.TEXT;
    }
    if (own.equals(CharacterType.BPCHAR) && compares && all.contains(DataType.TEXT)) {
      return DataType.TEXT;
    }
    if (OF_DOUBLES.contains(function) && own.isFloatingPoint()) {
      return DataType.DOUBLE;
    }
    if (OF_DOUBLES.contains(function) && own.isInteger()) {
      boolean hasPlaces = all.size() > 1 && (function.equals("round") || function.equals("trunc"));
      if (!hasPlaces && !all.contains(NumericType.PLAIN)) {
        return DataType.DOUBLE;
      }
    }
    if ((compares || ARITHMETIC.contains(function))
        && (own.isInteger() || own instanceof NumericType)) {
      if (all.stream().anyMatch(DataType::isFloatingPoint)) {
        return DataType.DOUBLE;
      }
      return all.contains(NumericType.PLAIN) ? NumericType.PLAIN : own;
    }
    return own;
  }

  private static ExpressionSyntax converted(
      ExpressionSyntax node, Optional<DataType> from, Optional<DataType> to) {
    return to.isEmpty() || to.equals(from) ? node : new Cast(node.token(), node, to.get());
  }

  private boolean readsChanged(ExpressionSyntax node) {
    return valueOf(node).stream().flatMap(BoundExpression::columns).anyMatch(changed::contains);
  }

  /** Empty for a string, whose type depends on its place. */
  private Optional<DataType> typeOf(ExpressionSyntax node) {
    return valueOf(node).flatMap(ImplicitCastKeeper::typeOf);
  }

  private static Optional<DataType> typeOf(BoundExpression value) {
    return value instanceof BoundExpression.Typed typed
        ? Optional.of(baseOf(typed.expr().type()))
        : Optional.empty();
  }

  /** Empty for a part that is no value by itself, such as a row or a named argument. */
  private Optional<BoundExpression> valueOf(ExpressionSyntax node) {
    return node instanceof Row || FunctionCall.named(node).isPresent()
        ? Optional.empty()
        : Optional.of(binder(new UntypedReadings(false)).bind(node));
  }

  private ExpressionBinder binder(UntypedReadings readings) {
    return StoredTimeLiterals.noting(environment, scope, readings);
  }

  /** An implicit cast has no length, precision or scale. */
  private static DataType baseOf(DataType type) {
    return type instanceof NumericType ? NumericType.PLAIN : type.unmodified();
  }
}
