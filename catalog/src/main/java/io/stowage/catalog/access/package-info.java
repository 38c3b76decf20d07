/** Users, table owners and grants, and the checks of privileges that follow from them. */
@NullMarked
package io.stowage.catalog.access;

import org.jspecify.annotations.NullMarked;
