package io.stowage.catalog.state;

/**
 * The one increasing sequence from which attempt numbers, table versions and incarnations are
 * drawn. Any two of those can therefore be compared for age.
 */
final class CatalogSequence {
  private long last;

  CatalogSequence(long last) {
    this.last = last;
  }

  long last() {
    return last;
  }

  long next() {
    return ++last;
  }
}
