package io.stowage.sql.interpreter;

import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.function.Function;

/**
 * A function of a {@link VirtualDatabase}. Its arguments are cast to the parameters' types, except
 * where that is UNKNOWN, which takes anything. The body sees NULLs too.
 */
public record VirtualFunction(
    List<PgType> parameters, PgType result, Function<List<Value>, Value> body) {}
