/** The order of a switchover's steps, and what follows when it has been killed between two. */
package tidemark.core.switchover;
