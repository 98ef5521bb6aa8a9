/** The command line, as an operator uses it. */
package tidemark.it.commands;
