package io.stowage.columns.function;

import io.stowage.model.expr.ScalarFunction;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The definitions of all scalar functions. */
public final class FunctionDefinitions {
  private static final Map<ScalarFunction, FunctionDefinition> ALL =
      new EnumMap<>(ScalarFunction.class);

  static {
    Stream.of(
            GeneralFunctions.all(),
            MathFunctions.all(),
            TextFunctions.all(),
            DateTimeFunctions.all(),
            IntervalFunctions.all(),
            ArrayFunctions.all(),
            JsonFunctions.all())
        .flatMap(List::stream)
        .forEach(
            definition -> {
              if (ALL.put(definition.function(), definition) != null) {
                throw new IllegalStateException(definition.function() + " is defined twice");
              }
            });
    Stream.of(ScalarFunction.values()).forEach(FunctionDefinitions::of);
  }

  private FunctionDefinitions() {}

  public static FunctionDefinition of(ScalarFunction function) {
    return Objects.requireNonNull(ALL.get(function), () -> function + " has no definition");
  }

  public static Collection<FunctionDefinition> all() {
    return Collections.unmodifiableCollection(ALL.values());
  }
}
