package io.stowage.columns.function;

import io.stowage.columns.vector.Vector;

/**
 * Computes a scalar function for one or more rows. It may keep state, so it belongs to one thread.
 */
@FunctionalInterface
public interface ScalarKernel {
  Vector apply(KernelArguments arguments);
}
