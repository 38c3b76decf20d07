package io.stowage.catalog.state;

/**
 * The one rising count behind attempts, table versions and incarnations. Any two of those can be
 * compared for age.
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
