package io.stowage.gateway.query;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Optional;

/** Turns whatever a statement throws into an error for its client. */
public final class StatementErrors {
  private static final System.Logger LOGGER = System.getLogger(StatementErrors.class.getName());

  /** Some of a statement's work. */
  public interface Work<E extends Exception> {
    void run() throws E;
  }

  private StatementErrors() {}

  /** Does the work, and returns its error if it fails. */
  public static <E extends Exception> Optional<StowageException> of(Work<E> work) throws E {
    try {
      work.run();
      return Optional.empty();
    } catch (StowageException e) {
      return Optional.of(e);
    } catch (StackOverflowError e) {
      return Optional.of(
          new StowageException(
              SqlState.STATEMENT_TOO_COMPLEX,
              "the statement nests too deeply; split it into several",
              e));
    } catch (RuntimeException e) {
      LOGGER.log(System.Logger.Level.ERROR, "a statement failed unexpectedly", e);
      return Optional.of(
          new StowageException(
              SqlState.INTERNAL_ERROR,
              "internal error; please report it, with the details from the coordinator's log: " + e,
              e));
    }
  }
}
