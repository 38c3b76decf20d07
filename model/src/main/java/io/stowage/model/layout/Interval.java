package io.stowage.model.layout;

import java.util.Optional;
import java.util.stream.Stream;

/** The points from {@code from}, inclusive, up to {@code to}. An empty end is open. */
public record Interval(Optional<Point> from, Optional<Point> to) {
  public static final Interval ALL = new Interval(Optional.empty(), Optional.empty());

  public boolean contains(Interval other, Routing routing) {
    boolean startsFirst =
        from.isEmpty()
            || (other.from.isPresent() && routing.compare(from.get(), other.from.get()) <= 0);
    boolean endsLast =
        to.isEmpty() || (other.to.isPresent() && routing.compare(to.get(), other.to.get()) >= 0);
    return startsFirst && endsLast;
  }

  public boolean overlaps(Interval other, Routing routing) {
    return startsBeforeEndOf(other, routing) && other.startsBeforeEndOf(this, routing);
  }

  private boolean startsBeforeEndOf(Interval other, Routing routing) {
    return from.isEmpty() || other.to.isEmpty() || routing.compare(from.get(), other.to.get()) < 0;
  }

  /** The points that are in both. They must overlap. */
  public Interval intersect(Interval other, Routing routing) {
    return new Interval(
        Stream.concat(from.stream(), other.from.stream()).max(routing::compare),
        Stream.concat(to.stream(), other.to.stream()).min(routing::compare));
  }
}
