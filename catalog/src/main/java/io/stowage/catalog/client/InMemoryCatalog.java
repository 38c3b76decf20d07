package io.stowage.catalog.client;

import io.stowage.catalog.request.Command;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.request.Request;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import java.time.InstantSource;

/** The production state machine without a log, for tests and simulation. */
public final class InMemoryCatalog implements Catalog {
  private final CatalogState state = new CatalogState();
  private final InstantSource clock;

  public InMemoryCatalog(InstantSource clock) {
    this.clock = clock;
  }

  @Override
  public <R> R call(Request<R> request) {
    return switch (request) {
      case Command<R> command -> state.apply(command, CatalogTime.exactly(clock.millis()));
      case Query<R> query -> state.read(query);
    };
  }
}
