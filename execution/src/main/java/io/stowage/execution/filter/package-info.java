/** Run-time filters: what one input of a join has shown of its keys spares the other its work. */
@NullMarked
package io.stowage.execution.filter;

import org.jspecify.annotations.NullMarked;
