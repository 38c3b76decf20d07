/**
 * {@code ./stowage bench faults}: clients record a history of requests and replies while faults are
 * injected, and a checker then compares that history with the promises.
 */
@NullMarked
package io.stowage.bench.faults;

import org.jspecify.annotations.NullMarked;
