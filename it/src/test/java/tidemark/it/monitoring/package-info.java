/** The status, the page, the metrics and the alerts tell the truth. */
package tidemark.it.monitoring;
