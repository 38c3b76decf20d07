package io.stowage.catalog.state;

import io.stowage.catalog.request.CatalogCommand;
import java.util.Optional;
import java.util.function.Function;

/** Where the leader commits commands. */
public interface CommandLog {
  /** Returns once the command has been applied here. Empty if this member has stopped leading. */
  <R> Optional<R> commit(CatalogCommand<R> command);

  /** From a function that gives each command's own reply, since no lambda can be generic. */
  static CommandLog of(Function<CatalogCommand<?>, Optional<?>> committer) {
    return new CommandLog() {
      @Override
      @SuppressWarnings("unchecked")
      public <R> Optional<R> commit(CatalogCommand<R> command) {
        return (Optional<R>) committer.apply(command);
      }
    };
  }
}
