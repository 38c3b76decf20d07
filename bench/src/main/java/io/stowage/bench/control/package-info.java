/** Measures the control plane alone: how soon it ends one job, and how many it ends a second. */
@NullMarked
package io.stowage.bench.control;

import org.jspecify.annotations.NullMarked;
