/** The catalog as coordinators use it. */
@NullMarked
package io.stowage.catalog.client;

import org.jspecify.annotations.NullMarked;
