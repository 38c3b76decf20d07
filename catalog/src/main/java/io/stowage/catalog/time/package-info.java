/** The catalog's clock, which a majority of the members' clocks must agree on. */
@NullMarked
package io.stowage.catalog.time;

import org.jspecify.annotations.NullMarked;
