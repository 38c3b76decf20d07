/**
 * How a member that may have forgotten part of its past becomes a voter again. Pure: the server and
 * the simulation drive the same decisions.
 */
@NullMarked
package io.stowage.catalog.rejoin;

import org.jspecify.annotations.NullMarked;
