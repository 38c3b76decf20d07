package io.stowage.sql.calcite;

import io.stowage.model.table.Tables;
import io.stowage.sql.typing.Term;
import java.time.Instant;
import java.util.List;

/**
 * What a query's names and parameters stand for.
 *
 * @param parameters the value of {@code $1} first
 */
public record Environment(Tables tables, List<Term> parameters, Instant now, String user) {}
