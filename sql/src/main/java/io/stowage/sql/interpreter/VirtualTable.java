package io.stowage.sql.interpreter;

import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.ResultColumn;
import java.util.List;
import java.util.function.Supplier;

/** Columns, and a way to get their rows. A row may compute its values only when asked. */
public record VirtualTable(List<ResultColumn> columns, Supplier<List<List<Value>>> rows) {}
