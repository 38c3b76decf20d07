/** A first look: one small night, with and without layout reuse. */
@NullMarked
package io.stowage.bench.demo;

import org.jspecify.annotations.NullMarked;
