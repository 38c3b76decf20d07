/** The workers and coordinators that the catalog knows. */
@NullMarked
package io.stowage.catalog.node;

import org.jspecify.annotations.NullMarked;
