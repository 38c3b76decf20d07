package io.stowage.model.layout;

import java.util.Optional;
import java.util.stream.Stream;

/** The points from {@code from}, inclusive, up to {@code to}. An empty end is open. */
public record RoutingInterval(Optional<RoutingPoint> from, Optional<RoutingPoint> to) {
  public static final RoutingInterval ALL = new RoutingInterval(Optional.empty(), Optional.empty());

  public boolean contains(RoutingInterval other, Routing routing) {
    boolean startsFirst =
        from.isEmpty()
            || (other.from.isPresent() && routing.compare(from.get(), other.from.get()) <= 0);
    boolean endsLast =
        to.isEmpty() || (other.to.isPresent() && routing.compare(to.get(), other.to.get()) >= 0);
    return startsFirst && endsLast;
  }

  public boolean overlaps(RoutingInterval other, Routing routing) {
    return startsBeforeEndOf(other, routing) && other.startsBeforeEndOf(this, routing);
  }

  private boolean startsBeforeEndOf(RoutingInterval other, Routing routing) {
    return from.isEmpty() || other.to.isEmpty() || routing.compare(from.get(), other.to.get()) < 0;
  }

  /** The points that are in both. They must overlap. */
  public RoutingInterval intersect(RoutingInterval other, Routing routing) {
    return new RoutingInterval(
        Stream.concat(from.stream(), other.from.stream()).max(routing::compare),
        Stream.concat(to.stream(), other.to.stream()).min(routing::compare));
  }
}
