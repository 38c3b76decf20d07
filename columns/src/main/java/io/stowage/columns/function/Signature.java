package io.stowage.columns.function;

import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Optional;

/**
 * How SQL calls a function whose arguments only need their types checked. SQL knows it by its own
 * name in lower case.
 *
 * @param parameters TEXT, DOUBLE, or BIGINT for any integer
 * @param lastDefault the text that the last parameter has if a call leaves it out
 */
public record Signature(
    List<DataType> parameters,
    DataType result,
    Optional<String> lastDefault,
    List<String> aliases) {

  /** A signature that still lacks its result. */
  record Parameters(List<DataType> types) {
    Signature returning(DataType result) {
      return new Signature(types, result, Optional.empty(), List.of());
    }
  }

  static Parameters taking(DataType... types) {
    return new Parameters(List.of(types));
  }

  Signature lastDefaultsTo(String text) {
    return new Signature(parameters, result, Optional.of(text), aliases);
  }

  Signature alsoNamed(String... names) {
    return new Signature(parameters, result, lastDefault, List.of(names));
  }
}
