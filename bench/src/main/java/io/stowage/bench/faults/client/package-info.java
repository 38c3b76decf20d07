/** Clients that know only the public interface, and record all that they send and get. */
@NullMarked
package io.stowage.bench.faults.client;

import org.jspecify.annotations.NullMarked;
