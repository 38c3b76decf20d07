/**
 * The top-down search for the cheapest plan of each group and requirement. It knows nothing about
 * particular operators: rules supply the alternatives.
 */
@NullMarked
package io.stowage.optimizer.search;

import org.jspecify.annotations.NullMarked;
