package io.stowage.sql.bind;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Optional;

/** The types of a prepared statement's parameters, and its result's fields if it returns rows. */
public record StatementDescription(List<DataType> parameters, Optional<List<Field>> result) {}
