// Figures as the command line writes them, and elements made from text.
// Table names and error messages come from others, so nothing on this page is ever parsed as HTML.

const TABLES_NAMED = 3;

export function bytes(count) {
  const units = ['bytes', 'kB', 'MB', 'GB', 'TB'];
  let unit = 0;
  for (; unit < units.length - 1 && count >= 10 * 1024; unit++) count /= 1024;
  return `${Math.floor(count)} ${units[unit]}`;
}

export function millis(count) {
  const seconds = Math.floor(count / 1000);
  if (seconds === 0) return `${Math.round(count)} ms`;
  if (seconds < 10) return `${seconds}.${Math.floor(count / 100) % 10} s`;
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

export function tables(names) {
  return names.length <= TABLES_NAMED + 1
    ? names.join(', ')
    : `${names.slice(0, TABLES_NAMED).join(', ')} and ${names.length - TABLES_NAMED} more`;
}

/** An LSN as a number, exact for the first 8 PiB of WAL. */
export function position(lsn) {
  const [high, low] = (lsn ?? '0/0').split('/');
  return parseInt(high, 16) * 2 ** 32 + parseInt(low, 16);
}

export function element(name, attributes, ...children) {
  return fill(document.createElement(name), attributes, children);
}

export function shape(name, attributes, ...children) {
  return fill(document.createElementNS('http://www.w3.org/2000/svg', name), attributes, children);
}

function fill(node, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}
