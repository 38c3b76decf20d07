/**
 * The top-down search for the cheapest plan of each group and requirement. It knows no operator:
 * rules tell it the alternatives.
 */
@NullMarked
package io.stowage.optimizer.search;

import org.jspecify.annotations.NullMarked;
