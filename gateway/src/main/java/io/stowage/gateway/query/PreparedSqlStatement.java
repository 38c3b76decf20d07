package io.stowage.gateway.query;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.coordinator.session.EvaluatedArguments;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.gateway.wire.ResultChangedException;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.PgArrayText;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.bind.GatheredWriteQuery;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.ComputedPastPoints;
import io.stowage.sql.pgtype.ClientText;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgBinaryFormat;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A parsed statement. It is bound anew at every execution, to the tables as they are then. */
final class PreparedSqlStatement {

  /** If a column has another type by now, a cast of these gives another value than their text. */
  private static final Set<PgBaseType> CAST_UNLIKE_TEXT =
      Set.of(PgBaseType.BOOL, PgBaseType.FLOAT4, PgBaseType.FLOAT8);

  private final SqlStatement statement;
  private final List<Optional<PgType>> declared;
  private final SqlTimeZone preparedIn;

  /**
   * The types that the parameters were first found to have. The client encodes its values for them.
   */
  private Optional<List<PgType>> parameterTypes = Optional.empty();

  /** A hash of the result's columns as they were last described. Their names may take megabytes. */
  private Optional<HashCode> announced = Optional.empty();

  /** JDBC rounds or pads the numbers of later runs to these. */
  private int[] announcedScales = {};

  private @Nullable Boolean isGatherable;

  PreparedSqlStatement(
      SqlStatement statement, List<Optional<PgType>> declared, SqlTimeZone preparedIn) {
    this.preparedIn = preparedIn;
    this.statement = statement;
    SqlStatement explained =
        statement instanceof SqlStatement.Explain explain
            ? explain.statement()
            : withoutDeclare(statement);
    int used =
        switch (explained) {
          case SqlStatement.Planned planned -> planned.parameters();
          case SqlStatement.ChangeSchema change ->
              ComputedPastPoints.in(change.text()).stream()
                  .mapToInt(clause -> new LazilyParsedQuery(clause.point()).parameters())
                  .max()
                  .orElse(0);
          default -> 0;
        };
    this.declared =
        Stream.concat(declared.stream(), Stream.generate(Optional::<PgType>empty))
            .limit(Math.max(used, declared.size()))
            .toList();
  }

  /** The same text, as another Parse message would prepare it now. */
  PreparedSqlStatement declaring(List<Optional<PgType>> types, ClientSession session) {
    return new PreparedSqlStatement(statement, types, session.timeZone());
  }

  /** Whether its executions may be one job with those of other statements that have its text. */
  boolean mayBeGathered(ClientSession session) {
    if (isGatherable == null) {
      isGatherable = GatheredWriteQuery.accepts(statement);
    }
    return isGatherable && session.timeZone().equals(preparedIn);
  }

  /** Whether {@link #parameters} can read these values without describing the statement. */
  boolean knowsTypesOf(List<Optional<ByteBuffer>> values, ValueFormatCodes formats) {
    // A binary value needs a type. If the client declared none, it used the inferred one.
    return parameterTypes.isPresent()
        || IntStream.range(0, Math.min(values.size(), declared.size()))
            .noneMatch(
                i -> formats.isBinary(i) && declared.get(i).isEmpty() && values.get(i).isPresent());
  }

  SqlStatement statement() {
    return statement;
  }

  /**
   * The statement to run. As in PostgreSQL, a TIMESTAMPTZ literal keeps the instant that it meant
   * when it was prepared, so after a change of zone it is written with its offset.
   */
  SqlStatement statementFor(ClientSession session) {
    if (session.timeZone().equals(preparedIn)
        || !(statement instanceof SqlStatement.Planned
            || statement instanceof SqlStatement.Explain)) {
      return statement;
    }
    // A write is described in full only if it has parameters, so it gets one to spare.
    List<Optional<DataType>> types =
        declared.isEmpty() ? List.of(Optional.empty()) : declaredTypes();
    List<SqlToken> instants = session.describe(statement, types, false).instants();
    if (instants.isEmpty()) {
      return statement;
    }
    StringBuilder text = new StringBuilder(instants.getFirst().source());
    for (SqlToken literal : instants.reversed()) {
      String withOffset =
          literal.value().stripLeading().startsWith("{")
              ? PgArrayText.format(
                  PgArrayText.parse(literal.value()).stream()
                      .map(element -> element.map(this::withOffset))
                      .toList())
              : withOffset(literal.value());
      text.replace(literal.start(), literal.end(), "'" + withOffset + "'");
    }
    return session.parse(text.toString()).getFirst();
  }

  private String withOffset(String text) {
    Value instant = preparedIn.apply(() -> ValueTextFormat.parse(DataType.TIMESTAMPTZ, text));
    return SqlTimeZone.UTC.apply(() -> ValueTextFormat.format(DataType.TIMESTAMPTZ, instant));
  }

  private List<Optional<DataType>> declaredTypes() {
    return declared.stream()
        .map(
            type ->
                type.map(
                    known ->
                        known.isArray()
                            ? new ArrayType(known.element().dataType())
                            : known.dataType()))
        .toList();
  }

  int parameterCount() {
    return declared.size();
  }

  StatementDescription describe(ClientSession session, boolean withParameters) {
    StatementDescription description =
        session.describe(
            withoutDeclare(statement),
            declaredTypes(),
            withParameters
                && parameterTypes.isEmpty()
                && declared.contains(Optional.<PgType>empty()));
    return statement instanceof SqlStatement.OnConnection
        ? new StatementDescription(description.parameters(), Optional.empty())
        : description;
  }

  /** The parameters' types, which stay as they were first given however the tables change. */
  List<PgType> parameterTypes(StatementDescription description) {
    parameterTypes = parameterTypes.or(() -> Optional.of(declaredOrInferred(description)));
    return parameterTypes.orElseThrow();
  }

  /** The types that the client was told, if it left some of them open. */
  List<PgType> describedTypes() {
    return parameterTypes
        .filter(_ -> declared.contains(Optional.<PgType>empty()))
        .orElse(List.of());
  }

  private List<PgType> declaredOrInferred(StatementDescription description) {
    return IntStream.range(0, declared.size())
        .mapToObj(
            i ->
                declared
                    .get(i)
                    .orElseGet(
                        () ->
                            i < description.parameters().size()
                                ? description.parameters().get(i)
                                : PgBaseType.TEXT.type()))
        .toList();
  }

  void announce(
      Optional<List<ResultColumn>> result, ValueFormatCodes formats, BackendMessageWriter out)
      throws IOException {
    announced = result.map(PreparedSqlStatement::announcementOf);
    announcedScales = result.orElse(List.of()).stream().mapToInt(this::scaleOf).toArray();
    if (result.isPresent()) {
      out.fields(result.get(), formats);
    } else {
      out.signal(BackendMessageWriter.EmptyMessage.NO_DATA);
    }
  }

  private int scaleOf(ResultColumn column) {
    PgType type = column.type();
    return type.base() == PgBaseType.NUMERIC && type.hasModifier()
        ? type.dataType().scale()
        : Integer.MAX_VALUE;
  }

  /** A scale that nobody declared follows the rows, so padding is not worth an error there. */
  private static boolean isMisread(int announcedScale, int scale, Field field) {
    return scale > announcedScale
        || (scale < announcedScale
            && announcedScale != Integer.MAX_VALUE
            && field.rules().fewestPlaces().isEmpty());
  }

  void requireAsAnnounced(ResultRowStream rows) {
    List<ResultColumn> result = rows.columns();
    List<Field> fields = rows.fields();
    boolean hasOtherScale =
        IntStream.range(0, Math.min(announcedScales.length, result.size()))
            .anyMatch(i -> isMisread(announcedScales[i], scaleOf(result.get(i)), fields.get(i)));
    if (hasOtherScale
        || (announced.isPresent() && !announced.get().equals(announcementOf(result)))) {
      throw new ResultChangedException();
    }
  }

  List<ParameterValue> parameters(
      List<Optional<ByteBuffer>> values, ValueFormatCodes formats, ClientSession session) {
    if (values.size() != declared.size()) {
      throw FrontendMessage.violation(
          "it gave %d parameters to a statement that has %d"
              .formatted(values.size(), declared.size()));
    }
    formats.requireFor(values.size());
    boolean inferred = !knowsTypesOf(values, formats);
    List<PgType> types =
        parameterTypes.orElseGet(
            () ->
                inferred
                    ? parameterTypes(describe(session, true))
                    : declaredOrInferred(StatementDescription.NOTHING));
    return session
        .timeZone()
        .apply(
            () ->
                IntStream.range(0, values.size())
                    .mapToObj(
                        i ->
                            parameter(
                                typeOf(i),
                                values
                                    .get(i)
                                    .map(
                                        bytes ->
                                            ClientText.decode(
                                                formats.isBinary(i)
                                                    ? PgBinaryFormat.toText(types.get(i), bytes)
                                                    : bytes))))
                    .toList());
  }

  EvaluatedArguments evaluate(LazilyParsedQuery selectList, ClientSession session) {
    return session.evaluate(
        selectList, parameterTypes.orElseGet(() -> parameterTypes(describe(session, true))));
  }

  /** The parameters for the arguments of an EXECUTE. */
  List<ParameterValue> parameters(List<Optional<String>> arguments, ClientSession session) {
    if (arguments.size() != declared.size()) {
      throw new StowageException(
          SqlState.SYNTAX_ERROR,
          "the prepared statement has %d parameters, but got %d"
              .formatted(declared.size(), arguments.size()));
    }
    return session
        .timeZone()
        .apply(
            () ->
                IntStream.range(0, arguments.size())
                    .mapToObj(i -> parameter(typeOf(i), arguments.get(i)))
                    .toList());
  }

  /**
   * The type to read a parameter as, unless its text can be read as whatever its place requires.
   */
  private Optional<PgType> typeOf(int parameter) {
    return declared
        .get(parameter)
        .or(
            () ->
                parameterTypes
                    .map(types -> types.get(parameter))
                    .filter(told -> !told.isArray() && CAST_UNLIKE_TEXT.contains(told.base())));
  }

  /** The parameters of a DECLARE are those of its query. */
  private static SqlStatement withoutDeclare(SqlStatement statement) {
    return statement
            instanceof SqlStatement.OnConnection(String _, ConnectionCommand.Declare declare)
        ? declare.query()
        : statement;
  }

  private static ParameterValue parameter(Optional<PgType> declared, Optional<String> text) {
    if (declared.isEmpty()) {
      return new ParameterValue.Untyped(text);
    }
    if (declared.get().isArray()) {
      return text.<ParameterValue>map(array -> new ParameterValue.TypedArray(declared.get(), array))
          .orElseGet(
              () ->
                  new ParameterValue.Typed(
                      Literal.nullOf(new ArrayType(declared.get().element().dataType()))));
    }
    if (text.isEmpty()) {
      return new ParameterValue.Typed(Literal.nullOf(declared.get().dataType()));
    }
    if (declared.get().base() == PgBaseType.TEXT || declared.get().base() == PgBaseType.NAME) {
      return new ParameterValue.Text(text.get());
    }
    if (declared.get().base() == PgBaseType.BPCHAR) {
      return new ParameterValue.Padded(text.get());
    }
    DataType type = declared.get().dataType();
    return new ParameterValue.Typed(new Literal(ValueTextFormat.parse(type, text.get()), type));
  }

  private static HashCode announcementOf(List<ResultColumn> columns) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (ResultColumn column : columns) {
      hasher
          .putInt(column.type().oid())
          .putInt(column.name().length())
          .putUnencodedChars(column.name());
    }
    return hasher.hash();
  }
}
