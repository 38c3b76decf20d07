package io.stowage.catalog.schema;

import io.stowage.model.table.View;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How views and transactions keep track of an object while names change. It is {@link TrackingById}
 * but for the logs of older cluster versions.
 */
public interface ObjectTracking {
  /** The draft with which a transaction takes a name over. */
  default Draft begin(Draft draft, CatalogObjects objects) {
    return draft;
  }

  /** The views that change too if this object is renamed. */
  default List<String> viewsRewrittenWith(Namespace names, String name) {
    return List.of();
  }

  default void noteDropped(Namespace names, String name) {}

  void rename(Namespace names, String from, String to);

  /**
   * {@code changes} has the new name of each column that has one, and empty for one that is gone.
   */
  void renameColumns(Namespace names, String table, Map<String, Optional<String>> changes);

  /** How the views with these keys read an object, in this session's names. */
  Stream<View.Input> usesBy(Namespace names, String name, Predicate<String> viewKeys);

  /**
   * Throws if other sessions' views keep the transaction's copies from being published.
   *
   * @return what publishes them
   */
  Runnable prepareToPublish(Namespace names, List<String> changed);
}
