/**
 * Adaptive execution: runs a checked plan stage by stage, re-plans the rest from the measured
 * sizes, and enforces the bound on shuffled bytes. See docs/execution.md.
 */
@NullMarked
package io.stowage.coordinator.adaptive;

import org.jspecify.annotations.NullMarked;
