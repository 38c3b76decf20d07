package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.TypeCoercion;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What a query is bound against: the tables, the parameters' values, the time and the user.
 *
 * @param parameters the values of the parameters, starting with {@code $1}
 */
public record BindingEnvironment(
    TableLookup tables,
    List<BoundExpression> parameters,
    Instant now,
    String user,
    UntypedReadings readings) {
  private static final ScopedValue<String> SESSION_USER = ScopedValue.newInstance();
  private static final ScopedValue<Instant> STATEMENT_START = ScopedValue.newInstance();

  public BindingEnvironment(
      TableLookup tables, List<BoundExpression> parameters, Instant now, String user) {
    this(tables, parameters, now, user, new UntypedReadings(false));
  }

  /**
   * Does some binding for a session's statement.
   *
   * @param start when it began, if that is later than {@code now}, its transaction's start
   * @param login the user who has logged in, who after SET ROLE is not {@code user}
   */
  public static <T> T inStatement(Optional<Instant> start, String login, Supplier<T> work) {
    ScopedValue.Carrier values = ScopedValue.where(SESSION_USER, login);
    return start.map(time -> values.where(STATEMENT_START, time)).orElse(values).call(work::get);
  }

  BoundExpression parameter(SqlToken token) {
    int number = Integer.parseInt(token.value());
    if (number < 1 || number > parameters.size()) {
      throw token.error(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + token);
    }
    return parameters.get(number - 1);
  }

  /**
   * The value of a function that describes the session, such as {@code now} or {@code
   * current_user}. The time is the same throughout a statement.
   */
  public Optional<BoundExpression> sessionValue(String function) {
    return switch (function) {
      case "now", "current_timestamp", "transaction_timestamp" ->
          Optional.of(BoundExpression.of(timestamp()));
      case "statement_timestamp" ->
          Optional.of(BoundExpression.of(timestamp(STATEMENT_START.orElse(now))));
      case "localtimestamp" ->
          Optional.of(BoundExpression.of(TypeCoercion.to(timestamp(), DataType.TIMESTAMP)));
      case "localtime" ->
          Optional.of(BoundExpression.of(TypeCoercion.to(timestamp(), DataType.TIME)));
      case "current_date" ->
          Optional.of(BoundExpression.of(TypeCoercion.to(timestamp(), DataType.DATE)));
      case "session_user" -> Optional.of(BoundExpression.text(SESSION_USER.orElse(user)));
      case "current_user", "current_role" -> Optional.of(BoundExpression.text(user));
      default -> Optional.empty();
    };
  }

  private Literal timestamp() {
    return timestamp(now);
  }

  private static Literal timestamp(Instant time) {
    long micros = ChronoUnit.MICROS.between(Instant.EPOCH, time);
    return new Literal(new Value.Whole(micros), DataType.TIMESTAMPTZ);
  }

  /** Present if an INSERT is to write other rows than those of its VALUES. */
  Optional<GivenRows> givenRows() {
    return parameters instanceof GivenRows rows ? Optional.of(rows) : Optional.empty();
  }

  /** Present if several executions of a write are bound at once. */
  Optional<GatheredParameters> gathered() {
    return parameters instanceof GatheredParameters all ? Optional.of(all) : Optional.empty();
  }
}
