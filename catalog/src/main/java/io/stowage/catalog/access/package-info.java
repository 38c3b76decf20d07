/** Users, owners and grants, and who may do what. */
@NullMarked
package io.stowage.catalog.access;

import org.jspecify.annotations.NullMarked;
