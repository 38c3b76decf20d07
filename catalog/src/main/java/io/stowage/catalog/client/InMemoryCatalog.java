package io.stowage.catalog.client;

import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.state.CommandLog;
import io.stowage.catalog.time.CatalogTime;
import java.time.InstantSource;
import java.util.Optional;

/** The production state machine without a log, for tests and simulation. */
public final class InMemoryCatalog implements Catalog {
  /** Stands where the log would, and applies each command to the state. */
  public interface CommandApplier {
    <R> R apply(CatalogState state, CatalogCommand<R> command, CatalogTime now);
  }

  private final CatalogState state = new CatalogState();
  private final InstantSource clock;
  private final CommandApplier applier;

  public InMemoryCatalog(InstantSource clock) {
    this(clock, CatalogState::apply);
  }

  public InMemoryCatalog(InstantSource clock, CommandApplier applier) {
    this.clock = clock;
    this.applier = applier;
  }

  @Override
  public <R> R call(CatalogRequest<R> request) {
    return switch (request) {
      case CatalogCommand<R> command ->
          state
              .propose(
                  command,
                  CommandLog.of(
                      each ->
                          Optional.of(
                              applier.apply(state, each, CatalogTime.exactly(clock.millis())))))
              .orElseThrow();
      case CatalogRead<R> query -> state.read(query);
    };
  }

  public CatalogImage image() {
    return state.image();
  }
}
