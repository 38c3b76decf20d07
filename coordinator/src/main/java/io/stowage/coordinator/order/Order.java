package io.stowage.coordinator.order;

import io.stowage.sql.bind.Parameter;
import io.stowage.sql.statement.Statement;
import java.util.List;

/** A statement to run, with the values of its parameters. */
public record Order(Terms terms, Statement statement, List<Parameter> parameters) {
  public static final String SYSTEM_SCHEMA = "system.";

  public Order {
    parameters = List.copyOf(parameters);
  }

  /** A look at system tables is not a job, so that it is answered however busy the cluster is. */
  public static boolean isJob(Statement statement) {
    return statement.writes().isPresent()
        || statement.reads().stream().noneMatch(table -> table.startsWith(SYSTEM_SCHEMA));
  }
}
