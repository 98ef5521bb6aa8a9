/** What an earlier release has stored opens under this one. */
package tidemark.it.upgrade;
