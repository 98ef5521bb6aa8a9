/** What capture's leader does when it finds no queues: see {@code StartChoice}. */
package tidemark.core.bootstrap;
