/** The client side of the catalog, which coordinators and the command line use. */
@NullMarked
package io.stowage.catalog.client;

import org.jspecify.annotations.NullMarked;
