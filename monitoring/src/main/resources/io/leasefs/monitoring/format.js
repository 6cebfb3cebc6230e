// @ts-check

/**
 * Creates an element that holds only text. Invisible and direction-changing characters appear as escapes, so that one
 * name cannot pass for another.
 * @param {string} tagName
 * @param {string} text
 * @param {string} className
 * @returns {HTMLElement}
 */
export function createElement(tagName, text = '', className = '') {
  const textContent = text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu,
    character => `\\u{${character.codePointAt(0)?.toString(16).toUpperCase()}}`);
  return Object.assign(document.createElement(tagName), {textContent, className});
}

/**
 * @param {string} selector must match an element
 * @param {ParentNode} parent
 * @returns {HTMLElement}
 */
export function getElement(selector, parent = document) {
  return /** @type {HTMLElement} */ (parent.querySelector(selector));
}

/**
 * Replaces only the children that differ, so that selected text survives a refresh.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) {
      parent.append(child);
    } else if (child instanceof HTMLTableRowElement) {
      updateChildren(current, [...child.children]);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
  [...parent.children].slice(children.length).forEach(child => child.remove());
}

/** @type {(count: number | string) => string} */
export const formatCount = count => Number(count).toLocaleString('en-US');

/** @type {(byteCount: number) => string} */
export const formatBytes = byteCount => {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return exponent ? `${(byteCount / 1024 ** exponent).toFixed(1)} ${' KMGTPEZY'[exponent]}iB` : `${byteCount} B`;
};

/** @type {(bytesPerSecond: number) => string} */
export const formatRate = bytesPerSecond => bytesPerSecond < 125_000
  ? `${Math.ceil(bytesPerSecond / 125)} kbit/s`
  : `${(bytesPerSecond / 125_000).toFixed(1)} Mbit/s`;

/** @type {(millis: number) => string} */
export const formatAge = millis => {
  const seconds = Math.floor(millis / 1000);
  if (seconds < 120) {
    return `${seconds} s`;
  }
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
};
