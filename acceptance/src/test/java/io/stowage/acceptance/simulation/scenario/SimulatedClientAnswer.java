package io.stowage.acceptance.simulation.scenario;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;

/** What a client was told. */
sealed interface SimulatedClientAnswer {
  /**
   * The statement succeeded. A query's answer has its rows. Under a key it has those of every
   * statement, and a row for each row count.
   */
  record Done(List<List<Long>> rows) implements SimulatedClientAnswer {}

  /** Nothing was published, and nothing ever will be. */
  record Failed(SqlState state, String message) implements SimulatedClientAnswer {}

  /** The job was refused. Nothing was published, and its key may be used again. */
  record Refused() implements SimulatedClientAnswer {}

  /** The connection broke, or the coordinator could not tell. */
  record Unknown() implements SimulatedClientAnswer {}

  static SimulatedClientAnswer of(StowageException error) {
    if (error.state().code().matches("08...|57P0.|40003")) {
      return new Unknown();
    }
    return error.state() == SqlState.INSUFFICIENT_RESOURCES
        ? new Refused()
        : new Failed(error.state(), String.valueOf(error.getMessage()));
  }
}
