package io.stowage.coordinator.layouts;

import io.stowage.optimizer.advice.LayoutProposal;

/** A change to the second layouts of a table. */
public sealed interface LayoutAction {
  record Build(String name, LayoutProposal layout) implements LayoutAction {}

  record Refresh(String table, String name) implements LayoutAction {}

  record Drop(String table, String name) implements LayoutAction {}
}
