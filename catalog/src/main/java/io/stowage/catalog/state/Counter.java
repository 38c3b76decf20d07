package io.stowage.catalog.state;

/**
 * The one increasing sequence from which attempt numbers, table versions and incarnations are
 * drawn. Any two of those can therefore be compared for age.
 */
final class Counter {
  private long last;

  Counter(long last) {
    this.last = last;
  }

  long last() {
    return last;
  }

  long next() {
    return ++last;
  }
}
