/**
 * {@code ./stowage demo}: runs one small night with and without layout reuse, and prints the
 * savings.
 */
@NullMarked
package io.stowage.bench.demo;

import org.jspecify.annotations.NullMarked;
