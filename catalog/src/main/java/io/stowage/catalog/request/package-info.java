/**
 * What can be asked of the catalog: commands, which go through its log, and queries, which do not.
 */
@NullMarked
package io.stowage.catalog.request;

import org.jspecify.annotations.NullMarked;
