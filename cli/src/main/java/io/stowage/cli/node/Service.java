package io.stowage.cli.node;

/** A started node, of any role. */
interface Service extends AutoCloseable {
  boolean isUp();

  @Override
  void close();
}
