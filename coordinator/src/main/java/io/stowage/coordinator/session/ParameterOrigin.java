package io.stowage.coordinator.session;

import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Optional;

/**
 * How a statement's parameters came about, so that a repeat under its key can be recognized.
 *
 * @param describedTypes those that the client was told, and has encoded its values for
 * @param arguments for an EXECUTE, see {@link EvaluatedArguments#meaning}
 */
public record ParameterOrigin(List<PgType> describedTypes, Optional<String> arguments) {
  /** For values that the client sent as they are. */
  static final ParameterOrigin DIRECT = new ParameterOrigin(List.of(), Optional.empty());
}
